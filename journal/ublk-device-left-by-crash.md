# A crash during an attach left `/dev/ublkc0`

**Found by** a tester (a model), with a SIGKILL just after the daemon had added the device.

**Cause.** The next daemon looked only for a device that had been started.

**Fix.** It also deletes a device with the export's instance id that was added and not started.

**Test.** `test_crash_before_the_start_of_a_ublk_device_leaves_no_character_device`. **Cost.** None.
