# A recovery on a backup revived a removed target

**Symptom.** A tester, which is a model, found this on real processes.
After a backup, one drive moved to another target, and its former target was drained and removed. After a site reboot and a recovery on that backup,
the cluster waited for the removed target until `cluster confirm-drives`.

**Cause.** `add_drives` keeps the backup's target of a drive that still exists, and ignores its newer owner in the target list.

**Fix.** If a complete target list that is newer than the backup lacks the former target, the drive's record gets the listed target and the path that
this target reports. It keeps its witnesses. The former target then has no drive, and is erased.
A drive whose former target is still listed is accepted as before, when that target registers without it.

**Cost.** None: a recovery on an empty store uses the same location.

**Test.** `test_recovery_on_a_backup_restores_no_removed_target_whose_drive_has_moved`.

**Still open**, from a second tester. The removed target returns if the moved drive is absent during a forced recovery, or has moved again,
because the fix needs the drive's report. `cluster confirm-drives` and `target remove` end that.
`test_forced_recovery_on_a_backup_restores_no_removed_target_whose_drive_is_absent` is the expected failure. No fix was attempted.
