# An encrypted drive that appeared late never opened

**Found by** a tester, which is a model.

**Symptom.** A device that appeared 8 s after the start of its target stayed `failed` until an operator ran `drive unlock`. A plain one opens by itself.

**Cause.** The unit unlocks once, and the target, which cannot read the keys, waits for a mapping that nothing creates.

**Fix.** The target's unit starts `twinblock-unlock.service`, whose `drive unlock --wait` polls for each locked drive once a second, as the target does for a
plain one. `drive unlock` also removes a closed mapping whose device is gone, on which the target would fail the drive instead of waiting.

**Rejected.** The first fix was a udev rule that started one attempt for each LUKS device. Its test failed once on an overloaded machine, without a log, and
about 60 repetitions passed, so the cause is unknown. Polling depends neither on one event nor on one attempt. The search for that cause found the mapping that
outlives its device.

**Cost.** One more unit. A target under a unit of another name needs its own.

**Test.** `test_packaged_target_opens_a_drive_that_returns_or_appears_late` in `tests/guest/test_encrypted_drive_faults.py`.
