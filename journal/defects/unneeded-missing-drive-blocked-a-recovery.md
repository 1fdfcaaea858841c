# A missing drive that no group needed blocked a metadata recovery

**Found by** a developer, which is a model. It was a listed known issue, whose [message was corrected first](recovery-advised-to-start-a-running-target.md).

**Symptom.** A drive was formatted, rebuilt elsewhere, and listed as `drive_missing`. After a loss of the metadata, the recovery needed `--allow-missing-targets`.

**Cause.** The target list named every drive until `drive remove`.

**Fix.** The leader takes a drive out of the list if its target runs without it and no group has a replica there. To a recovery that equals `drive remove`. If the drive returns,
it is listed again with the next vote, which precedes the activation of any replica on it. After a recovery that has missed drives, all stay listed.

**Cost.** One vote. A new leader lists the drive again for up to 4 s, and while its target is down.

**Tests.** `MissingDriveTest`, whose first case failed without the fix, and `test_missing_drive_that_no_group_needs_does_not_block_a_recovery`. The test of the message
asserted the refusal in this very case. It now loses the metadata before the target has returned, with the same assertions.
