# Restricted roles, and declared volumes

## Problem

In a trial, a node that only took backups fenced production with `--preempt`, and any credential that could create a volume could delete all of them.
A repeated `volume create` failed, and a drift check needed one request for each volume.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where a permission is stored | In the certificate's role, which needs no new record and survives a loss of the metadata | Read-only lists and projects for each volume are finer, but need a new format of the volume record. They are not built. |
| How a reader is enforced | The manager grants only read-only attachments, and targets already refuse their writes | A second check of the role on each request |
| A key that the file omits | The volume keeps its value | The default: a forgotten line would lift a protection, or open a volume to every node. |
| A volume that is larger than declared | The command fails before any change | Skipping it would report a match that does not exist. |
| Settings in `volume list` | Only on request | Always: 30,000 lists of allowed nodes can exceed the 64 MiB of a reply, which would break the plain list too. |

A reader is never a repair delegate, because a delegate may write.
