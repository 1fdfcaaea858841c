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

**Fix.** The store reserves the capacity of each dropped block, in memory, until the next write of that block. A copy that runs out of space first
copies those blocks singly, by its usual rules, which also releases the ones that the source lacks. The window is then that of any rejoin.
The tester's run on real processes was not repeated.

**Cost.** About 64 bytes of memory for each dropped block. A rejoin frees no capacity for other writes until its copy reaches those blocks.

**Tests.** `FullDriveRejoinTest`, whose second test also fails with only the reservation, and `StoreSpace.SuspectBlocksKeepTheirCapacityUntilTheyAreReplaced`.

**Not fixed.** `KnownIssueOfFullRejoins` has an expected failure for each case:

- A full file system under a sparse drive refuses overwrites too, so reserved capacity does not help. The dropped data would have to stay on the drive,
  which needs a new stored state.
- The only copy of a write that a `syncing` replica has refused becomes corrupt, and the copy passes on that version without data (R8). Keeping the previous
  content was rejected without a trial: a `syncing` replica cannot prove it current.
