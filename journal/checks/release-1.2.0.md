# Independent check of release 1.2.0

A model that wrote none of the product recorded what clients sent and got back while processes failed under load, and checked the record
against each promise. It found no data loss and no wrong answer. All runs shared one busy machine, with at most 5 targets.

## Promises

The first rows are `tests/independent/run`, whose [own page](independent-check.md) lists its checks. The others used throwaway scripts on the
cluster harness. Their faults were kills, reboots, pauses, cuts, half-delivered writes, manager restarts and power losses.
The figures are from acfaebe6, unless a row names another commit. Those runs passed again at 7a8d1134, with batched writes and new seeds.

| Promise | Check | Extent |
|---|---|---|
| The five promises of `consistency.md`, through the C API, NBD and NVMe/TCP, with two and three copies and discards | All five scenarios | 825,675 requests and 81 faults; the longest stall was 9.76 s |
| After a power loss, every acknowledged write is readable and the copies are equal, with no operator | Drives tear the writes in flight, and undo most unsynced ones | 24 power losses |
| The same with unordered commits | The same, on their branch at 08a4dea8 | 45 power losses, and over 10,000 such commits |
| Blocks are linearizable across a node and its queues, and an addition acts once | Four queues and a plain thread overwrite 24 blocks and add to one counter, also through fences. The checker must reject an added stale read. | 115,977 block writes, 116,603 reads and 19,479 additions |
| A rebalance between the drives of one target loses nothing, and leaves the copies on distinct targets | Drives are added under load and faults, with two and three copies | 11 rounds |
| A resend never replaces newer data | [Random resends](recovery-rules-on-real-processes.md#second-pass) | 92 more rounds |
| A snapshot has each earlier write, no later one, and no write without its predecessors on any volume. It never changes, and a clone or rollback equals it. | Each block is compared with the times of its writes, also after metadata recoveries. On the unreleased `snapshots.patch`, at 313fe21c. | 166 snapshots, 203 later reads, 29 clones, 28 rollbacks and 251 faults |
| `volume apply` converges and can be repeated. A dry run or an invalid file changes nothing. | The manager is killed during the command. On the branch, at fa3a701b. | 8 rounds and 9 invalid files |
| A loaded cluster of 1.1.0 upgrades with no failed IO | A random order, with an old or new target killed after every step; then a power loss and `history check` | 16 kills; one more run by `cluster restart` |
| Data of an earlier development build opens whole | A power loss under load at 5439db7a, and a start of the new build | 1 run |

Not checked here: the kernel's front ends, encrypted drives, the new roles, and every promise of scale and latency. The data of 1.0.0 and
7ba0b0d is left to `tests/cluster/upgrade`. `scripts/test-packages` passed at 5439db7a.

The `resend` scenario counted 2,109 failed repeats of discards in 43,986 requests. That is the known issue of repeated writes without evidence.

Wrong guess: a killed target that did not exit was a defect. The test drive held its IO until the script released it, which the script had omitted.

## The reproductions of earlier bugs

140 of 173 scripts passed unchanged at 7bb83acd. They were written for 1.1.0.

| Failures | Cause | After an adaptation |
|---|---|---|
| 7 | They assume 512-byte sectors. | All pass with `--sector-size 512`. |
| 7 | They erase the metadata, and lack `cluster bootstrap`. | 5 pass, and 2 then fail as in the next row. |
| 9 | They parse the checkpoints or the log of drive format 2. | Not adapted, so they prove nothing. |
| 8 | They need the programs of an earlier release. | 7 pass beside 1.1.0. One expects a planned restart without a manager, which 1.1.0 refuses too. |
| 1 | Its salvage now needs `--accept-total-loss`. | It passes. |
| 1 | Discards of an empty volume of 16 TiB fill drives of 32 MiB. A write to another volume then fails too. | A regression since 1.1.0. It passes since d64e5d40. |

## Repetition on the release's code

All 19 scenarios passed again at 2f6a8a74, with new seeds 300 and 301.
