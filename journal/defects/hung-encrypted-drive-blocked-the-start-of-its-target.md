# A hung encrypted drive blocked the start of its target

**Found by** a tester, which is a model, by reading. The test confirmed it.

**Symptom.** `drive unlock` never ended if a locked device hung after udev had probed it. The target's unit waits for that command, so no drive of the target
served.

**Cause.** libcryptsetup reads a header without a timeout.

**Fix.** The command first reads the device through io_uring, and skips it after 5 s. Once the target runs, `twinblock-unlock.service` waits for the device with
`--wait`, so the drive opens when it responds. Each drive has its own thread for that.

**Rejected.** Repeating the unit on a timer would leave one more stuck read behind each time. A first version waited for one drive after another, so one that
stayed hung kept the next locked.

**Cost.** 5 s at the start for each hung drive.

**Test.** `test_packaged_target_starts_without_a_hung_drive_and_opens_it_later` in `tests/guest/test_encrypted_drive_faults.py`.
