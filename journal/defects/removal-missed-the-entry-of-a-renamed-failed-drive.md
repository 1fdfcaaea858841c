# `drive remove` misses the entry of a renamed drive that has failed (open)

**Found by** a tester, which is a model.

**Symptom.** A drive of a running target was renamed, and later failed. `drive remove` left its entry in `drives`, and waited in vain for the target to release it.

**Cause.** The target reports the old path, so the command searches the listed paths for the drive's UUID. A failed drive has no readable superblock.

**Not fixed,** and not tried. The target would have to report the current path, which would also end the [confusion of two renamed drives](removal-unlisted-a-drive-that-had-taken-the-name.md).

**Test.** `test_renamed_drive_is_removed_after_its_failure` is expected to fail.
