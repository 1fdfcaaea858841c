# Bounded pairing

## Problem

Placement spread each target's 330 groups over as many mirrors as it could. With 160 targets, 84% of all pairs then shared a group, so
nearly any two simultaneous failures lost data.

## Options

`TWINBLOCK_PLACEMENT="160 4 LIMIT 0" build/bin/manager_test --gtest_filter='PlacementModel*'` places 30,000 volumes on 1,600 drives in ten
racks with the real manager, and kills one target. Each row is one run. The rebuild time is a model of the copies that the manager chose:
40 TB, at 0.5 GB/s per drive and 1.25 GB/s per target. The load is 8 million writes/s, of which the n-th volume gets a share of 1/n.

| `mirror_target_limit` | Mirrors per target | Pairs that share a group | Rebuild, minutes | Mirrors x minutes | Provisioned, % | Busiest target, writes/s |
|---|---|---|---|---|---|---|
| 8 | 8.0 | 5% | 69 | 552 | 79.4 to 80.6 | 411k |
| 16 | 16.0 | 10% | 36 | 576 | 79.7 to 80.6 | 412k |
| 32 (chosen) | 32.0 | 20% | 23 | 736 | 79.4 to 80.4 | 409k |
| 64 | 64.0 | 40% | 16 | 1,024 | 79.5 to 80.5 | 410k |
| 1,000 (full scatter) | 133.1 | 84% | 13 | 1,730 | 79.5 to 80.3 | 410k |

The third column is the chance that two simultaneous target failures lose data. The fifth bounds, up to a factor, the chance that an
independent second target failure does so during the rebuild. A limit of 32 lowers these 4.2 and 2.4 times. Below it, the second hardly falls while
the rebuild doubles. Balance costs nothing at any limit.

The limit makes a loss rarer and larger: a pair shares about 10 groups, not 2.5. The chance that one source *drive* fails during the rebuild
rises with its duration.

## Form

The limit is a penalty of a quarter of a drive in the score, computed from the current groups. Fixed sets of targets were not built: they
need a stored assignment, and a rule for a set that is full or has lost its members. The penalty refuses no replica, and moves none of an
existing cluster. An empty new target outweighs it, so a rebalance can exceed the limit; that is not measured.
