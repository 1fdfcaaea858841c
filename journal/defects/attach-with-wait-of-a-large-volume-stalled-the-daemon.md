# `attach --wait` of a large volume stalled the daemon

**Found by** a tester, which is a model. It was a regression from [the check of each group](boot-during-an-outage-never-mounted-the-volume.md).

**Symptom.** During the attach of a volume of 256 TiB, the IO of the daemon's other exports stalled.

**Cause.** To find one block of a group, the check listed all segments of the volume, once for each group, on the event loop.

**Fix.** It takes the blocks from the first stripe of each extent.

**Cost.** None.

**Test.** `VolumeAvailabilityTest` in `tests/unit/frontend`.
