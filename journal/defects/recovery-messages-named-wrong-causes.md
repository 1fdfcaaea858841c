# Four messages of recovery named a wrong cause

**Found by** testers, which are models, on real processes.

| Message | When it was wrong | Now |
|---|---|---|
| "if the data is lost permanently" | Only a target was absent after a reboot, and the data was intact. | It speaks of the absent targets. |
| `drive_diverged` blamed a forced recovery | After `confirm-drives` or a salvage | It names those too. |
| "start or add a target" | The only other target ran, with a diverged replica. | It also refers to `drive_diverged`. |
| "an earlier salvage lost blocks" | An acceptance had restored them all. | Such an acceptance clears the volume's flag. |

**Tests.** `HalfWriteTest.WaitForAnAbsentMirrorDoesNotSayThatDataIsLost` and `SalvageNamesNoVolumeWhoseLostBlocksWereAllAccepted`, for the first and last rows.
Both fail without the fix.
