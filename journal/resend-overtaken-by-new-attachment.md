# A resend replaced the write of a node that attached after the check

**Found by** a tester, which is a model.

**Symptom.** The only node of a shared volume resent A. While the resend waited for a limit, another node attached, read A and wrote B. The resend then restored
A.

**Cause.** The export asked the manager for other attachments, and then wrote unconditionally at any later time.

**Fix.** A shared export first makes a compare-and-write of each block with the resend's own data. A block that has the data needs no more. In a block that
lacks it, the lock has stopped the original (T6), so no later node can see the original there. The export then asks the manager again, and writes those blocks. A block that an overwrite has left with some sectors of the original is written only if it is unchanged.

A second query alone has the same race. Failing every differing resend would fail a lone fio that repeats a pattern.

The comparison made a repeated discard of 1 GiB take seconds. The whole blocks of a discard therefore take their token and grant counts first, and are sent
only after the manager has answered. Data has too many chunks to wait for a query in each.

**Test.** `test_resend_does_not_replace_the_write_of_a_node_that_attaches_after_its_check` in `tests/cluster/test_resend_checks.py`.
The simulator fails within 80 seeds with `--disable-rule f5_shared_resend --faults resend_attach`.

**Cost.** A resend of data on a lone shared export takes a lock for each block, as it did beside other nodes.
