# The reload from 1.0.0 removed a working shared ublk device

**Found by** a tester (a model). Another node had once reserved the volume. The reload then failed the export.

**Cause.** Version 1 of the state lacks the access generation. Read as 0, any earlier abort looked like one during the restart.

**Fix.** The two cannot be told apart, so the device stays and only the writes that the kernel holds fail. ublk does not mark them. The queue therefore
aborts all writes until a freeze of the block queue has returned, which waits for every earlier request.

**Test.** `test_upgrade_keeps_a_shared_ublk_device_whose_volume_was_once_reserved`.

**Cost.** On such a volume, writes during that one reload get a reservation conflict.
