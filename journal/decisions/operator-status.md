# One status for every interface

## Problem

Release 1.0.0 built problems as text in five places, and the metrics saw only some of them. Full file systems, dead nodes, dead standbys and
failing IO showed `ok` with no problem, because the leader never learned of them. Nothing was measured per volume.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do facts reach the leader? | In a field of the ping that every peer sends each second | A message of its own would add a message per node and second. The 200 ms heartbeat is five times as frequent, and nodes have none. |
| Where are they kept? | In `manager/status`, which has only a const reference to the cluster state | In `ClusterState`, a later change could base an eviction on a report that a node can forge. |
| Who sees a dead standby? | The targets, which connect to every manager | The leader has no list of managers. A probe by the command line reaches neither metrics nor dashboard. |
| A full file system | The store's last attempt to grow | `fstatvfs` is current, but can block the shard on a hung file system. The cost is that the problem stays until the next write. |
| A stall in the p99 | Each 250 ms tick without a completion adds a recent tick's number of samples | A true percentile misses it: at queue depth 1, a 1 s stall is one sample in 40,000. |
| Progress | Bytes of finished, running and queued copies | The mean over running copies, as in 1.0.0, falls whenever one ends. |
| Another copy count | A group takes the highest count of its volumes, in an epoch with unchanged replicas | Moving the volume to other groups would spare its neighbours the third copy, but needs a new data path. |

## Cost

`TWINBLOCK_SCALE=1 manager_test --gtest_filter='ScaleTest.*'`, with 30,000 volumes and 39,450 attachments, on a busy machine. The CPU time
includes the stubs of all 1,360 peers, which send no `VolumeUsage`.

| Phase | Cores |
|---|---|
| At rest | 0.04 |
| Every attachment reports, and `top`, the status and a search each run once a second | 0.35 |

## Failures

- The first test of a full file system got `EIO`, not `ENOSPC`. It had moved the drive with `cp --sparse=always`, which drops the space that the
  store has reserved, so the drive failed.
- Sorting by severity moved `upgrade_incomplete` behind a waiting group, and a test that read the first problem failed.

## Not built

- Replacing a drive without a restart. A target's vote on the metadata covers the drives with which its incarnation started, so a changing
  set needs a protocol rule and simulator faults first.
- 4 KiB physical sectors on `nbd-device`. The driver has one block size attribute, and 4 KiB logical sectors would make existing
  partition tables and 512-byte file systems unusable.
