# The share of new hardware

## Problem

Placement chose the least provisioned drives. After 10% more targets, those got 11 times the mean number of new replicas, and new volumes are often the busiest. A new drive got
3 to 5 of each volume's 8 groups, and `cluster rebalance` then saw balanced drives and changed nothing.

## Options

| Option | Verdict |
|---|---|
| The better of two random drives | Bounds the share at exactly 2, without state. Not built: it adds noise to every balanced pool, and no rule for racks or affinities fits it. |
| Rebalance before any new volume | Moves 9% of all data first. |
| Count a drive as at least at the mean | Not built. The new drives lower the mean, and take everything until they pass the others. |
| **Count it as at the median, and charge its columns at 1/1.75** | Chosen. At full size the busiest new target gets 1.57 times the mean, down from 11.1. A new leader derives it again from the median. |

If over half of the drives are empty, the median is theirs and they take everything, which is under twice the mean too. With overcommit the used fraction is part of the score, so it
is raised to its median as well.

The simulated rate after such growth rose from 4.4 to 7.1 million writes/s (load-simulation.md). The cost: the old drives fill up first, and the rest of the new space then needs a rebalance.
The error of `volume create` says so.

## Concentrated volumes

A rebalance moves a replica if that relieves a quarter of its volumes. What failed:

- **The fraction alone.** Later volumes joined the groups of one that had 8 of 8 on a target, and hid it. A volume that is two groups over its share now counts as all.
- **Spreading before balancing.** For a fourth target, it copied 156 MiB between the old ones beside the necessary 288. In the other order it copies none.
- **No rebuild reserve in its filter.** It filled the only target of a rack to 93%, which an existing test caught.
- A move for balance can concentrate another volume by one group, so there is no potential that both kinds lower. Each group gets one such move until the pool or its volumes change.

## The largest volume

The ranking's preferences can strand space, so no formula predicted which size it accepts, and the error named sizes that it then refused. A last attempt now takes the racks or targets
with room for the most columns. That succeeds exactly if their counts suffice, so a bisection over the counts gives `provisionable_bytes` without a trial placement.

## A missing rack label

An unlabelled target counted as a rack of its own, so it could mirror a target beside it. It now counts as in every rack. With only that rule, a cluster with one labelled rack would pair freely
within that rack, which is worse than before. So an unknown rack scores better than one that is known to be shared. A rebuild uses either.
