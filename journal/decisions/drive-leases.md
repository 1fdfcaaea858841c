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

The takeover request remains as a second check. It is the only one between two processes with one target's credential, and for a lease of 1.1.0,
which has no name. The manager would add nothing in the first case: it lets a new process take the name of a silent one.

## What remains

No lease stops a write that is queued in a dead host's path, or protects against a false statement. Checksums and witnesses detect the damage, and the
mirror repairs it.
