# A crash during an attach left an NBD device without a daemon

**Found by** a tester, which is a model.

**Symptom.** The next daemon made a second device. The first outlasted the detach and the daemon's exit, and a program that read it blocked.

**Cause.** The kernel selects the index, so the daemon can save it only after the device exists.

**Fix.** A daemon whose saved index is missing or wrong looks for the device with the export's identifier in `/sys/block`.

**Test.** `test_crash_during_the_attach_of_an_nbd_device_leaves_no_device_after_the_detach` in `tests/guest/test_device_isolation.py`.

**Cost.** One scan of `/sys/block` for each new device.
