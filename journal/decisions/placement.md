# Placement

## Problem

A dead 40 TB target must cost a few hundred records, not 20,000, and its rebuild must spread over the cluster. The
same code has to place a 128 KiB volume on the simulator's drives of a few MiB, several GiB on a local cluster of
four 4 GiB drives, and 120,000 volumes on 6,400 drives.

## Choice

Volumes are striped over shared groups of at most 1/32 of a drive. Drives are kept in a map ordered by provisioned
fraction, and each replica looks at the first 16 that qualify, so one choice costs the same at any cluster size.
The score of a drive is its provisioned fraction, plus one group's worth for each column that the volume already
has on its target, plus one for each group that its target shares with the first replica.

Hashing (as in CRUSH) was not built. It cannot keep a reserve or respect a group's size, and a failure would have to
be an exception table on top of it anyway.

## What each part gains

Each row removes one part. `manager_test --gtest_filter='*Placement*'` fills 40 random clusters until requests are
refused, kills a target and checks that the rebuild fits in the provisionable space. The group counts are from
`manager_test --gtest_filter='Scale*'` (16 targets, 3,000 volumes).

| Variant | Clusters whose rebuild does not fit | Groups | Replicas on one target |
|---|---|---|---|
| As built | 0 of 40 | 2,029 | 255 |
| Reserve of exactly the largest target's fraction, without the extra group | 15 of 40 | 2,029 | 255 |
| No penalty for targets that already share groups | 3 of 40 | 2,035 | 253 |
| An existing group only if it is as well balanced as a new one | 0 of 40 | 6,208 | 770 |
| An existing group whenever it has room | 0 of 40 | 2,028 | 253 |

The reserve has to be counted in whole replicas: at 160 targets the exact fraction is 1/160 of a drive, and no
group of 1/32 fits in it. The extra group costs 3% of the capacity.

Without the pair penalty, too many of the dead target's groups have their survivor on one target, which cannot take
the second copy, so its reserve is useless to them.

The last row was a surprise: always reusing a group is as good in these tests. The tolerance of two groups stays for
drives that have become unequal, which these tests do not produce; its gain there is not measured.

## Empty groups

Deleting a group needs a tombstone, or else metadata recovery cannot tell a deleted group from one whose record was
lost. Groups are therefore never deleted. An empty group is replanned with any drives as `in_sync`. That is only
safe if the volume's erasure is committed before the group's record, and if no volume is placed in it while such an
epoch is pending. `metadata_codec.h` and `accepts_volumes` enforce these.

The soak showed the cost: the manager grew by 2 MiB in 510 faults. Most of the heap that heaptrack saw
accumulate was groups and their holders. Each blank drive was the least provisioned one and had fewer than four groups, so the
next volume created new groups for it, while those of deleted volumes stayed. Placement now creates no group while the
candidate drives have 16 usable empty ones (`ReplacedDrivesDoNotAccumulateGroups`). The records of the replaced drives,
the first suspect, were too small to appear in the profile. Afterwards the soak stayed at 44 groups, and the manager grew by
0.1 MiB in 336 faults. The targets' growth was their map cache filling, so the soak now sets a small one.

## Shards

Four shards divide ten drives as 3, 3, 2 and 2. With equally filled drives, the first two were 72 to 85% busy at the
deployment's load and the others 47%, and 84% of the writes wait for one of the first two.

| Option | Result |
|---|---|
| Five shards | Equal at any fill, but five polling cores. It is the right setting for full drives. |
| Load of `1 - (1 - fraction) ^ drives_on_shard` | Not built: it is flat near 1 for a shard of ten drives, so the penalties would decide every choice. |
| Load of `fraction * weight ^ (1 - fraction)`, where the weight is the shard's drive count over its target's mean (chosen) | Shards are within 7% of each other at 12% full. Drives still reach 100% together. |

| Three alternating runs, drives 12% provisioned | Before | After |
|---|---|---|
| B4 p50, µs | 109 (94 to 23,593) | 80 (78 to 98) |
| B4 p99, µs | 1,573 (541 to 155,189) | 451 (410 to 754) |
| `open_loop_floor` p99 in the same runs, µs | 376 (335 to 688) | 278 (278 to 319) |

The floor shows that the machine was also quieter in the later runs, so the gain is smaller than the medians suggest. It
does nothing for a full cluster. The cost is that four drives of a half-full target hold about a fifth more data than the others.

## Known weakness

A cluster with only as many targets as copies cannot drain a drive, and does not relieve a filling one. Only a rebalance makes local moves.

## Local moves

With as many targets as copies, `cluster rebalance` left new drives empty, because no other target could be the destination.

| Option | Verdict |
|---|---|
| Both drives of the target in one serving epoch | Not built. Clients and targets count replicas as targets (G1), and address a replica by its shard, so nodes of 1.1.0 could not use it. |
| A copy inside the target, before the epoch | Not built: a second copy algorithm, and a replica that no epoch names. |
| Drop the source first | Rejected at first, because a failure of the mirror would need an operator. |
| The same, with the handover and automatic salvage of R9 (chosen) | R9 excluded a successor on the evicted drive's target, although the salvage of R10 already reads several drives of one. |

`LocalMoveTest` fails the mirror's drive during a move, and damages its blocks. Reading the code found one trap: R8 lets a drive that has displaced
another of its target leave as superfluous, so the source of a group's second local move would not have returned to repair its mirror. A move now clears that flag.

## Growth

| Defect | Cause | Change |
|---|---|---|
| A ninth target got all 8 groups of some volumes. | Each drive gave up its groups in order of size and id, and groups of similar age hold the same volumes. | A drive gives up the group whose volumes use the destination least. In `NewTargetGetsItsShareOfEachVolume` no volume exceeds 3. |
| An 8 GiB target beside four of 1 GiB blocked all provisioning. | Every drive reserved the largest target's fraction, 2/3, and the large one needs the small ones as mirrors. | Drives reserve the fraction of the second largest, and one sum over the pool covers the largest. With two large targets that mirror each other, the small ones still cannot absorb either. |
| A misspelled rack filled to 98%. | Moves that separate racks ignored the reserve. | They keep it. |

The first `--dry-run` split stripe positions and listed needless moves. It found a position's groups through the drive's assignments, which a
simulated move does not change.
