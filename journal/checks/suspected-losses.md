# Suspected losses and wrong answers

Earlier checks and testers had left these untraced. A model tried each at 34c865d2, on a machine with a load average of 40 to 100 on 32 cores. Old seeds were replayed at their own commits.
The scripts were throwaway code, unless a row names a test. [Those of the store](suspected-losses-of-the-store.md) have their own page.

Three became fixes: [an acknowledged update](../defects/update-acknowledged-although-a-syncing-replica-lacked-it.md), [a corrupt reply](../defects/corrupt-reply-counted-as-a-refusal.md)
and [the advice for a reader](../defects/advice-for-a-revoked-reader-granted-write-access.md). No run returned wrong data.

## Old seeds

| Suspicion | What ran | What it showed |
|---|---|---|
| Seed 24000210973: a salvage lost a block 137 ms after a rejoin | A replay at e9fca64. Then four runs on real processes: a half write, a rejoin with its copy blocked, a read, and the loss of the mirror by a kill or after `cluster stop`, with and without a fence. | In the seed, the rejoined replica had a hidden half write above an acknowledged one that a read had repaired, and the salvage proved neither. All four runs now keep the acknowledged write. Which later change fixed it is unknown. |
| Seed 10200014578: a lost mark after a loss of the metadata | A replay at 9d996ef, and `UnactivatedEpochTest` | The node knew epoch 4, which the surviving member had installed but not activated. That is [the bug of the unused epoch](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch), whose tests pass. |
| Seed 31071111: the simulated operator gave up every block | A replay at 60ac55d6 | Its own mistake. All targets lost power as epoch 14 was sent, and none activated it. The operator took that for a served epoch. It now accepts such a group, so the history check covers its blocks. |
| Seed 810368375: a corrupt last commit, map page and checkpoint on three copies returned the previous version | Four runs on real processes: a write or a discard, with and without a reboot | The group waits with `unknown_tail`, and a salvage is refused. With only one copy of the checkpoint page damaged, four more runs read the new content. The seed was not replayed. |
| Seed 128 of `atomic-pages.patch` | A replay | A failed write of many blocks was read in one block and not in another, after corruption and a merge. Only that patch's check of pages fails. |
| Seed 382 of that patch | A replay | A write timed out after 8.5 s, about a second after a planned restart. By the times it had inherited the wait of held input, which is a known issue. No data was wrong. |
| Seed 7979 of `snapshots.patch`: a rebuild waits for space | A replay with the patch, and 2,307 new seeds that all had too small drives | It passes: it had failed before a rebase whose code is gone. No new seed failed. The cause stays unknown. |
| About 180 failures that only pass at later commits, seeds 3355 and 1602004083, and six untraced R12 failures | **None was replayed.** | Only [new batches](failing-seeds.md) cover them. |

## Directed runs

| Suspicion | What ran | What it showed |
|---|---|---|
| A read failed after all blocks of a corrupt drive were read and its mirror was lost | 11 corrupt blocks, a read of all 1,024, and the mirror's kill; once with `volume verify` before it | The inferred cause holds: a read takes data from one replica, so 9 stayed corrupt and failed. They returned with the mirror. After `volume verify` none failed. |
| A read through an agent gives a `syncing` replica no settled version | A unit test with a lost lock and a reservation | **A bug, now fixed.** The patch's three other defects were not run again; a tester had found no counterpart without snapshots. |
| `serve` replays a fenced write after its socket was deleted, or after a crash in a planned restart | The tester's script with QEMU: the socket deleted, the state deleted too, and crashes 0 to 30 ms into a restart | All seven runs kept the other node's write. |
| A third copy differed during a rebalance | Three recorded runs of 30 s, with 564 commands that drain, rebalance or change the copy count, and 295 runs of `volume verify` | No block differed, and the histories are valid. The script still exits 1, because `volume verify` now fails for an incomplete copy. |
| A recorder logged no fence; a paused client had exited | That test, 25 times. The `failover` scenario, once. | All passed. Both causes stay unknown. |
| A fork during the first handshake hangs | A tester's load of exits and forks, 48 runs | No hang. It had needed an added sleep to fail, so this proves little. |
| ublk's quiesce work cancels the next daemon's commands | `test_ublk_recovery.py` with 120 restarts of three devices | No hang. The window was not forced, and stays only narrowed. |
| A power loss with 4,096-byte physical and 512-byte logical sectors | Such a virtual disk in a guest, under small writes and a kill | The write unit is 4,096, 512 is refused, and the written sectors are a multiple of 8. **No power was cut.** |
| A power loss under SQLite | 16 shutdowns of ext4 and XFS without a log flush, amid `volume create` | All 177 acknowledged volumes stayed, with no metadata recovery. An unsynced file was lost each time. The device's own cache was not dropped. |
| A map page that every replica has lost stays lost after a merge without a witness | `MergedPageTest` only | It passes, and asserts that limit: such a page may be a restored image. The acceptance was not run. |
| Restores or recoveries issue equal ids; a second recovery follows one of an earlier release | Only the unit tests `GroupLineageTest`, `MemoryRestoreTest`, `MissedMarginTest` and `ForcedRecoveryTest` | They pass. No collision was forced, and no earlier release ran. A restore with memory still issues a volume id again, which is a known issue. |
| Areas without an independent check of 1.2.0 | Random faults beside an acceptance (154,025 operations), and 52 commands with 4 forced recoveries on etcd, two shards and two drives | No mismatch. **Not run:** kernel front ends, encrypted drives, roles, a power cut in a salvage, a conversion on a full file system, leases across hosts, and forks by an earlier release. |
| Reproductions of earlier bugs proved nothing, because they parsed drive format 2 | The 41 scripts of the store, of former known issues and of safety, whose parsers now read format 4 | All pass. They were not run against the releases that had those bugs. |

## The testers' leads

Only those that could lose data, answer wrongly or leak data.

| Lead | What ran | What it showed |
|---|---|---|
| A corrupt TLS record fails a command that took effect | A proxy that corrupts each segment in turn | **A bug, now fixed.** |
| The advice for a revoked reader grants write access | That revocation | **A bug, now fixed.** |
| A SQLite backup is copied over a database whose `-wal` file remains | Three runs, with 2 to 151 later volumes | The manager refuses it as damaged or old. A recovery then returns all volumes, and the three that were read had their data. |
| Torn blocks after a refused write and two power losses | The tester's random load with its seed, 4 times | No violation. It had failed in 1 of 4 runs. |
| The status is `ok` after a forced recovery that has missed a volume | That recovery | It repeats: no reached drive knows the volume. When its targets return, the manager stops, and a second recovery restores it. |
| `volume delete --retain 7` means 7 seconds | That command | It does, and the reply says so. Unchanged. |
| `drive release-lease` below a locked mapping; `drive unlock` through a link | Both in a guest | Both work. Wrong guess: their replies state the result, and I first read them as refusals. |
| A move or salvage drops a needed source, a restore after a move, an addition after a reset, retained zones, a retried purge, and an undelete before a metadata loss | The 11 scripts that testers wrote when they confirmed these or their relatives | Nine pass. The two of the retried deletion stop in their set-up, one because such a request must now name the volume's id. |
| Plain text below an encrypting format, copies of encrypted drives, repeated additions, two volumes with one name, rows of `slow-requests`, vsock listeners, the prompt of `volume purge`, and keys of two targets | **Only read:** their entries in `defects/`, or the code | Each has a fix. |
| Linux drops a reply that it has read after its own timeout; a delayed close of a remote NVMe host; a checkpoint blocked by retained zones; `drive format --force` of 1.1.0 on a converted drive; one rack after a mass attach; the key that `drive remove` keeps | **Nothing** | |
