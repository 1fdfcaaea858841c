# An encrypted drive that appeared late never opened

**Found by** a tester, which is a model.

**Symptom.** A device that appeared 8 s after the start of its target stayed `failed` until an operator ran `drive unlock`. A plain one opens by itself.

**Cause.** The unit unlocks once, and the target, which cannot read the keys, waits for a mapping that nothing creates.

**Fix.** A udev rule starts `twinblock-unlock@.service` for each LUKS device. It runs `drive unlock` if the target's unit is active. Since that can race with a
format or another unlock, the creation of a mapping succeeds if the mapping already exists on that device.

**Cost.** One more unit and rule. A target under a unit of another name needs its own.

**Test.** `test_packaged_target_opens_a_drive_that_returns_or_appears_late` in `tests/guest/test_encrypted_drive_faults.py`.
