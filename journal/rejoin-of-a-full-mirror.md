# The rejoin of a full mirror drops the last intact copy of a block

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two full mirrors restarted repeatedly under load, with even blocks corrupted on one and odd blocks on the other. Up to 472
blocks ended unreadable. Some reads failed with "no space" although a copy was intact, and the others with `EIO`.

**Trace.** A patched build logged the data that each rejoin drops, and the load logged the result of each write. Both drive images were
then searched for the 511 blocks that gave `EIO` in six runs:

| Blocks | The mirror on which the block was never corrupted |
|---|---|
| 394 | A rejoin had dropped a failed write, which had replaced the acknowledged data, if there was any. |
| 5 | A rejoin had dropped the acknowledged write, which was still unsettled. |
| 92 | Its image still contained the acknowledged data. Nearly all were corrupt in a later, failed write on the other mirror. |
| 3 | It had a failed write, and a still later one was corrupt on the other mirror. |
| 17 | No write of the block had been acknowledged. |

**Cause.** A rejoin durably drops the unsettled blocks, because their writer may have been fenced (E5), and keeps their data only in memory
until its copy is complete. On a full drive that copy waits for space without a limit, so any later restart loses the data. The corruption of
the source then leaves no copy. It is the [crash during a rejoin](write-over-the-last-intact-copy.md), with an unbounded window.
Whether the 92 blocks return once space is freed was not tested.

**Wrong guess.** That a full replica had replaced intact data with a version without data. In five runs, a copy or merge stored such a version
in the map nine times, each time over a block that was already suspect.

**Not fixed.** The dropped data would have to stay on the drive until the copy is complete. That needs a new stored state, and space that the
drive lacks. Without the drop, a fenced write could return.

**Test.** The expected failure `KnownIssueOfFullRejoins.AcknowledgedWriteKeepsTwoCopiesAcrossARestart`. Its control without the restart is
`FullDriveRejoinTest.RetainedBlockRepairsItsSourceOnceThereIsSpace`.
