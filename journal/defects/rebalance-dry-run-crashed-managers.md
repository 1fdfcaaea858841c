# A dry run of a rebalance crashed every manager

**Found by** a tester, which is a model, on real processes.

**Symptom.** `cluster rebalance --dry-run` ended the leader with SIGSEGV. The command resent its request to each standby, so all three died.
It needed a volume with a stripe width whose groups were on different drives.

**Cause.** The dry run charges a group to its destination without adding an assignment. When that drive was a later source,
`holds_last_damaged_copy` dereferenced the missing assignment.

**Fix.** A drive without an assignment holds no copy. The dry run reaches one other lookup, in `may_move_locally`, which had the check.

**Cost.** None.

**Test.** `tests/unit/manager/random_query_test.cpp` runs the read-only commands after each of 60 random changes of a cluster. Without the fix,
8 of its 24 seeds crashed. It found no second crash.
