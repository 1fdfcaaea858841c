# Suspected losses on full and damaged drives

Earlier checks had left these unconfirmed. A model ran each on real processes through NBD, with a throwaway script, unless the row says otherwise.

| Suspicion | What ran | Result |
|---|---|---|
| [Eight runs on full drives](format-3-and-salvage.md#findings) ended with their content unchecked | 12 runs on full drives of 32 MiB, under overwrites and refused writes. Four restarted each mirror, four damaged 1 to 12 map pages of one or both, and four salvaged after the loss of the complete copy. Each then added targets, and read every block. | Every block had its last acknowledged write or a later failed one. No salvage lost a block. |
| Transient read errors mark the last copy as damaged (seed 9305531) | The only replica, on a device that failed 40% or 70% of its reads for 6 s, each with and without a restart | At 40% no read of 1,024 failed. At 70% the drive was reported as failed, and opened at a restart. Every block was then intact. |
| `volume salvage --accept-total-loss` stalls on a full drive | Two forced metadata recoveries of a full group | Not reached: one group served, and the other had a complete copy. On the scripted targets, the salvage of one full source completes (`SalvageOfAFullDriveCompletes`), and that of two with different versions waits (`KnownIssueOfFullSalvages`). |
| Three of [five mutations of unordered commits](../decisions/one-round-trip.md#checks) were never run against their tests | The writer is gone, and the five were not recorded. So I removed each of the four conditions on which the reader drops such a commit, and the recovery of a record from its successor. Unit tests only. | Four were caught. The condition of a damaged successor was not, and now has `DamagedSuccessorMayProveThatTheDataWasDurable`. |
| A zeroed zone in the middle of the log | A unit test | [A bug, now fixed](../defects/zeroed-log-zone-dropped-later-commits.md) |
| A live upgrade with crashes in the first checkpoints had no test | `test_serving_cluster_upgrades_despite_crashes_in_the_first_checkpoints`, from 1.1.0 and 1.2.0 | It passes. `test_release_fixtures.py` already opened the data of all four releases. |

## Waits that remain

| Wait | Why it was not fixed |
|---|---|
| The copy of many damaged map pages on a full drive | An unreadable page does not tell which slots are its own, so they are freed only after all pages are replaced. Freeing them earlier can destroy the last copy. Matching their content against the replaced blocks would be sound, but a checkpoint would have to read them all. I did not build that. |
| A merge of full mirrors with different discards | A discard of unwritten blocks changes no content, but without its version a resent, lower write would land on one replica only. |
| A salvage without space | In seed 31071111, two sources already had every version, and another had space. So a better choice of the destination may end some of these waits. Not tried. |
| A live upgrade after refused writes of an earlier release | The full target returns as `syncing`, and must copy writes that a read may have returned during its absence. |
