# A drive's lease does not expire

## Problem

A second target, or `drive format --force`, took a drive over after its owner had been silent for 3 s. An owner that was only paused lost its copy,
and a write that it had submitted could overwrite the second target's data. A safety property depended on a clock.

## Options

These were argued, and only the last was built.

| Option | Result |
|---|---|
| A longer timeout | A pause can be longer still, and each reboot waits for it. |
| NVMe or SCSI reservations | Files and many drives have none. |
| Ask the manager about every foreign lease | A reboot changes the owner id. After a site's power loss the manager needs the drives before it can answer, and after a loss of the metadata it cannot answer at all. |
| Never ask the manager; always require a command on the drive's host | A drive that its running target has given up would need an operator. |
| Release by zeroing the lease | Two targets that start together would both skip the takeover request. |
| Store the owner's name, and mark a clean close. Another target on another host waits for the manager's acceptance of the move (E4). | Chosen. |

The takeover request remains as a second check. It is the only one between two processes with one target's credential.
The manager would add nothing there: it lets a new process take the name of a silent one.

## Leases of release 1.1.0

They have no name. At first any target took one after 3 s, which left the defect open throughout an upgrade. `drive format --force` already refused them.

| Option | Result |
|---|---|
| Ask the manager about each | A rebooted 1.1.0 cluster with lost metadata would need a command for each drive. |
| Compare the owner id in the nonce | It includes the lock directory's inode, which a reboot changes. It remains as a first check. |
| Compare only the host id in the incarnation history | Containers share one, and a replaced network card changes it. |
| Use only the drive's target list | Only two drives of a shard store it, and it can be stale after a move. |
| Recover the store in memory, and find the group record that has the drive's last incarnation | Chosen. Without such a record, the host id must match, and no record may name another owner. It costs a second log replay, once. |

That rule let a target take a drive without replicas from a stalled owner with the same host id, although the manager knew the owner.

| Option | Result |
|---|---|
| Treat each drive without such a record as moved | Built first. A rebooted cluster without volumes, or whose targets had last started without a manager, never served: the leader accepts no move before the drives verify its metadata. |
| Compare the nonce's owner id with that of a drive that has a record | A target may have no such drive. |
| The leader names the target's own drives at its registration, before the metadata is verified | Chosen, in addition to the drive's records, which guard against restored metadata. If the metadata is lost too, such drives need `drive release-lease`. |

The reboot test had claimed to cover drives without replicas, but its volume had a replica on every drive.

A 1.1.0 target that takes the drive and stalls before a record or the metadata names it is a [boundary](boundaries.md).

## What remains

No lease stops a write that is queued in a dead host's path, or protects against a false statement. Checksums and witnesses detect the damage, and the
mirror repairs it.
