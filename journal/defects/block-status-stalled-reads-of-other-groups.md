# Small block status requests stalled the reads of other groups

**Found by** a tester, which is a model.

**Symptom.** Behind 100 block status requests of 4 KiB to an unavailable group, a read of an available group failed after 10 s.

**Cause.** Each took 2 MiB of its connection's 64 MiB, whatever its range.

**Fix.** It takes 128 bytes for each block, and at most 2 MiB.

**Cost.** None.

**Test.** `test_small_block_status_requests_delay_no_read_of_another_group` in `tests/cluster/frontend/test_unavailable_groups.py`.
