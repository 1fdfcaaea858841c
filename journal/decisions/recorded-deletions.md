# Recorded deletions and the owner of the metadata

Release 1.0.0 deleted every volume that a target reported and the metadata lacked. Pointed at an etcd with the keys of an
earlier trial, a manager erased its cluster's volume within 5 s. The options below were compared by counterexample.

## Deletions

| Option | Result |
|---|---|
| One record for each deletion, kept for ever | Grows without a bound. |
| Drop the record when all holders have confirmed | A restored drive image holds the volume again, and a metadata recovery then restores it from that drive. |
| Ranges of deleted ids | Chosen. Ids are sequential, so the ranges are bounded by the existing volumes: 999,990 deletions around 10 volumes are 10 ranges. |

Every drive has a copy, because both holders can miss a deletion.

The union of all copies was the first idea for a recovery, and is wrong. A deletion that was never acknowledged can reach
one drive that is absent from a recovery. The volume is restored and used, and a second recovery with that drive would
delete it. So a leader replaces each drive's copy at registration, and a recovery reads only the copies written since the
previous recovery. For the same reason it ignores the deletions in the old metadata.

The record precedes the erasure of the volume in a commit. After an interrupted commit the volume wins: a leader of
release 1.0.0 may have served it since.

A rebuild copies only known volumes, so a target that holds an unknown one keeps its former replicas. If a group has
gained a replica meanwhile, a recovery leaves the volume unknown, because that replica would return zeros.

## Owner

The cluster id is a key of its own and not a field of the cluster record. The etcd election can then read it without
decoding anything, and both release 1.0.0 and a metadata recovery leave it alone.

A drive that the metadata does not know is no evidence against adoption, because the metadata may be a backup. So the
manager waits for a drive that it does know. It gives up the term after a few seconds, and waits 1.5 s in place of 1 s
before a takeover, so that the standbys of a cluster of release 1.0.0 on the same keys go first.

## etcd members

| Option | Result |
|---|---|
| Keep the cluster id of the first reply | A restarted manager begins with the first endpoint, which may be the restored member. |
| Store the id on the manager's host | Adds local state, and a restore of the whole etcd cluster would need an operator on every manager. |
| The cluster of most endpoints, by id | Misses `--force-new-cluster`, which keeps the id. |
| The same, by id and member list | Chosen. |

Failover stayed dead after the restored member had stopped, because targets had followed its higher term and reported it
only on new connections. A peer without a leader now reports its highest term again.
