# Full NVMe queues of deallocations stalled the daemon

**Found by** a tester, which is a model.

**Symptom.** 1,905 commands of 255 ranges took up to 2 GiB, stalled every export for up to 11 s, and got a shared export fenced.

**Cause.** A command counted as its 4 KiB of data, but started a task for each range.

**Fix.** Each range counts as 32 KiB towards the limits of its connection and server, so a few thousand run at a time.

**Test.** `test_full_queues_of_deallocations_take_bounded_memory` in `tests/cluster/test_node_memory_limits.py`.

**Cost.** The later commands of such a queue wait unread.
