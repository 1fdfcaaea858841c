# Balanced pairing

## Problem

The manual projected 9.7 minutes for the rebuild of 40 TB, with each group on its own pair of drives. In the real layout a drive shares up to several groups with one target, and
the busiest shard ends the rebuild. At 197 MB/s, 25 minutes allow it 295 GB. The mean source has 250.

## Options

Each row is one layout of 30,000 volumes on 160 targets with 5 shards, 79% provisioned. A full group has 173 GB. The figure is the busiest source shard in GB, scaled to 40 TB:
the median over all 160 failures. Every row has 32.0 mirrors per target.

| Rule | Groups | Busiest source |
|---|---|---|
| Release 1.3.0: count shared groups, in one direction | 27,084 | 635 |
| A limit on the bytes of each drive and mirror: 1.1 times the mean, and at least half of the full share | 27,418 | 402 |
| At least 0.9 of the full share, with a tolerance of one group for reuse | 35,246 | 320 |
| Also fill the fullest group first | 36,752 | 298 |
| The same with the usual tolerance and a steeper penalty | 36,740 | 303 |
| Also a penalty for a second group with one mirror | 25,877 | 300 |
| That without filling the fullest first | 26,629 | 407 |
| That with limits of 1.07 and 0.85 | 25,896 | 302 |
| **Limits of 1.1 and 0.9, and a first drive that has room with some mirror** | 25,918 | 300 |

The wrong guess was that even filling is best. It opens a group with every mirror early, and a column of 100 GB that arrives late then fits nowhere. This is online bin
packing: keep some bins empty.

A pair of drives with two groups starts a cascade: each of them is then full with a mirror while its partner is not, and further small groups follow. That made 36,000 groups.

The last rule does not change the median, but removes most of the outliers: among 9 failures, those with a source over 400 GB fell from 4 to 0.

## Incoming copies

| Busiest shard with its incoming copies, 9 failures | Median | Worst |
|---|---|---|
| Release 1.3.0 | 798 | 919 |
| Destinations avoid the sources' targets | 405 | 458 |
| Also the last rule above, and the choice among a mirror's drives counts running copies | 308 | 409 |

An earlier prototype took the sources from the current pairs of the dead target. Those disappear as its groups are replaced, so the last copies went to sources. They now come from the
assignments of the lost drives.

## What remains

308 GB are 26 minutes, and the goal is 25. A column can be a full group, and beside a typical group on the shard's other drive that is 300 GB. Smaller groups or more mirrors
would lower it, and so would a faster copy. The two worst failures have three incoming copies on one shard. The manager avoids that, but a stub target has one shard for all its drives, so
this measurement cannot show it.

A rebalance does not pair an existing layout anew. That would move a large part of all data.
