# A resend replaced the write of a node that attached after the check

**Found by** a tester, which is a model.

**Symptom.** The only node of a shared volume resent A. While the resend waited for a limit, another node attached, read A and wrote B. The resend then restored
A.

**Cause.** The export asked the manager for other attachments, and then wrote unconditionally at any later time.

**Fix.** A shared export first makes a compare-and-write of each block with the resend's own data. A block that has the data needs no more. In a block that
lacks it, the lock has stopped the original (T6), so no later node can see the original there. The export then asks the manager again, and writes those blocks,
so that a discard still deallocates them. A block that an overwrite has left with some sectors of the original is written only if it is unchanged.

A second query alone has the same race. Failing every differing resend would fail a lone fio that repeats a pattern.

**Test.** `test_resend_does_not_replace_the_write_of_a_node_that_attaches_after_its_check` in `tests/cluster/test_resend_checks.py`.

**Cost.** A resend on a lone shared export takes a lock, and one operation of the IOPS limit, for each block, as it did beside other nodes. So a repeated
discard of gigabytes can now exceed 10 s there too. Only a lock request for a range would end that, which is a new opcode;
`test_large_resent_discard_ends_within_the_timeout` is expected to fail.
