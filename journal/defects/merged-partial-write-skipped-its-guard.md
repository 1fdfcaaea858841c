# A merged partial write did not wait for its guard

**Found by** a tester, which is a model. It was a gap in [the measurement of hidden pauses](nvme-write-started-after-a-pause-of-the-machine.md).

**Symptom.** An expired NVMe controller's write of one sector replaced a later one, because another client's write of the next sector carried it.

**Cause.** The merge of partial writes asked whether a write is withdrawn, but not whether its approval is ready. The first write of a relay without a persistent directory could skip its wait in the same way.

**Fix.** A write whose approval is not ready is not merged.

**Cost.** None.

**Test.** `test_partial_write_of_an_expired_controller_replaces_no_later_one` in `tests/cluster/frontend/test_target_clocks.py`, which the tester saw fail.
