# A blocked rebuild did not continue on a new drive of the same target

**Found by** a tester, which is a model, on real processes.

**Symptom.** With as many targets as copies, the rebuild of a failed drive blocked on the target's other drive. `drive replace` then never
ended: the new drive stayed empty, and overwrites failed with "no space".

**Cause.** A blocked replica always stayed a member, which closed its target to any other drive.

**Fix.** If no other target has space, the blocked replica leaves for a drive of its target on which the copy fits. As a former replica it keeps
its writes until the group is fully replicated. After a drive has reported that it is out of space, only a drive without a replica of the
group qualifies. Two drives on a full file system would otherwise exchange the copy forever.

**Cost.** One more epoch for each such group.

**Tests.** `SameTargetTest.BlockedCopyContinuesOnAnotherDriveOfItsTarget`, `test_blocked_rebuild_continues_on_a_new_drive_of_the_same_target`.
