# Volumes and resizes that only one history has

## Problem

Two cluster tests read zeros after a switch between histories.

- A recovery took a shard's descriptor of a volume as proof that each of its replicas had the blocks. After a drain, one drive held a diverged
  replica with the volume and a new replica without it.
- A copy listed its segments from the volume records in force, so it skipped the extent that a set-aside resize had put in a shared group.

Reading the code showed three more cases. The chosen history overwrote the descriptor with the other's resize when it moved to the same drive. A
shard that did not restart kept the state of a volume that had become unknown. And a second resize could reuse the segment indexes of the first.

## Options

| Option | Verdict |
|---|---|
| Evidence per drive instead of per shard | Not enough: a volume of eight groups has both kinds of replica on one drive. |
| A replica has the volume if it stores one of its segments | A sparse volume has groups without any. |
| The group record lists the volumes that its history lacks | The history that is set aside first never gets that record. |
| Each replica's record lists its volumes | Every creation would rewrite it, and its size has no bound. |
| **The descriptor lists the replicas that differ from it** | Chosen. The list is empty with one history, and changes atomically with the descriptor. |
| A copy asks its source for all stored segments | It needs an opcode, and leaves a recovery no proof that the destination has them. |
| No copy of such a group until an operator decides | The other volumes of the group would keep one copy after a single failure. |
| **The group record lists the retained segments** | Chosen. It moves with the group, and is that proof. |

The manager now also tells a shard which of its volumes are unknown, and the shard drops their states.

## Wrong guess

The first version cleared a replica's entry whenever it was an active member. That holds only while the volume's state is in force on the shard.

A review by another model found two gaps. A 1.1.0 destination would have skipped the retained segments, so they now need feature level 3. And
their lost marks were not reported, so a replica with the versions under those marks could be deleted.
