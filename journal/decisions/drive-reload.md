# Replacing a drive in a running target

A reload must produce only states that the protocol already handles.

| Step | Equivalent state |
|---|---|
| A newly formatted drive is opened | A drive that opens late. It has no replica, vote or witness. |
| A failed or drained drive is closed | A drive failure, followed by a registration without it. The leader then requests a new vote (M1). |

A witness compares one incarnation's last commit with the sequence at which the next one opened the drive (E6). A second opening in one
incarnation would hide a rollback and overwrite the commit counter. So a reload refuses a drive that has any record, and a UUID that the
shard has had open. A path keeps its shard; the manager refuses a known UUID at another path of the same incarnation.

Rejected:

- Restarting one shard. The incarnation belongs to the process, so its other drives would be opened twice in one incarnation.
- Destroying the released drive's objects. Requests, probes and tasks refer to them, so their memory stays until the process exits.
- A reload request through the manager. The list of drives is a local file, and a signal needs no change of the protocol.

The simulator does not reload drives. `tests/cluster/test_drive_reload.py` does, on real processes.
