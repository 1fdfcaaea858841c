# A missed epoch of a group without volumes blocks a metadata recovery

**Found by** the simulator, seed 10700095567 with `--destroy-data`. Seeds 21000028380 and 21000221769 show it with no damaged drive.

**Symptom.** A target returned after a forced recovery. `recover-metadata` was refused because a group "has served without drives that had later writes".
That group's only volume had been deleted.

**Cause.** A group without data moves to any drive, so its last epoch named only the missed target. No reporting drive had installed that epoch, which
[counts as a restore](missed-replica-that-served-alone.md).

**Not fixed.** Both the leader and the recovery would have to ignore such a group. That is sound only if the missed drive holds no volume in it that the
recovered metadata lacks, and the group records that both compare do not show that. No fix was tried, because the refusal itself loses no data.

**Test.** The expected failure `KnownIssueOfUnusedGroups.MissedEpochWithoutAVolumeNeedsNoDriveRemoval`, which needs no restored drive.
Its control is `UnusedGroupTest.MissedTargetReturnsAfterAForcedRecovery`.
