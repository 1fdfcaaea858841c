# A renamed drive could not be removed

**Found by** a tester, which is a model. It was a regression of [the reload of a renamed drive](reload-lost-a-renamed-drive.md).

**Symptom.** `drive remove` and `drive replace` timed out with "has not released drive".

**Cause.** The target reports the old path, which matched no entry of `drives`, so the new name stayed listed.

**Fix.** If the reported path is neither present nor listed, the command finds the entry by the drive's UUID.

**Cost.** It then reads the superblock of each listed drive. The entry of a renamed drive that is unreadable has to be deleted by hand.

**Test.** `test_renamed_drive_is_removed_by_its_reported_path`.
