# NVMe writes to healthy groups waited for an unavailable one

**Found by** a tester, which is a model. It was a regression from [the measurement of hidden pauses](nvme-write-started-after-a-pause-of-the-machine.md).

**Symptom.** A remote host and another client wrote through one export. While the volume's first group was down, the host's writes to other groups failed after 10 s.

**Cause.** The probe that such a write waits for went to one group, and needed all its replicas.

**Fix.** The reply of any target to a later token, lock or probe request suffices. After 50 ms without one, all groups are probed.
At first an export that had resumed without a manager skipped this check, because its wrapper did not forward the new call. `test_hidden_pause.py` has that case.

**Cost.** The tester measured a median of 1.53 ms instead of 0.19 ms for two hosts that write in turn through one export, in one run on a busy machine. That remains.

**Test.** `test_unavailable_group_fails_no_nvme_write_to_another_group` in `tests/cluster/frontend/test_target_clocks.py`, which the tester saw fail.
