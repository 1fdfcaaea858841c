# The client as a witness, and data protocol 2

## Problem

With both mirrors restored from images while the manager was down, a client that had stayed attached read the content
from before its own acknowledged write. After a reboot of the target hosts, only that client can know.

## Options

| Option | Result |
|---|---|
| Compare the commit sequence of each reply with the last one | Rejected by argument: the commits of the recovery raise a restored drive past it. |
| Compare the sequence at which the target opened the drive | Used. A second restart hides the rollback again. |
| Check the version of the newest write | Used, with the newest read too, for readers. Another node can overwrite both blocks. |
| Let each target refuse a client whose sequence is higher | Rejected: a restored replica that has merged with an intact one is current, and one target cannot see that. |
| Report the rollback to the manager | Rejected: one node's claim would stop the group for all nodes, and others may have written since. |

Each of the two checks has a unit test that is built to pass the other. They run only when no `in_sync` replica has stayed
up, so a write pays for two stores and one branch. They start at the epoch change, since later events hide evidence.

## Wrong guess

If a merge source had left the group before the check, the first version accepted the other replica only if the known blocks
were unchanged. That was expected to need three faults. In 14,467 destructive seeds, 10 had a refusal, and 5 of those were of
this kind: the planner often drops a syncing source within 100 ms of the merge. The group record now lists the retained
sequence of the last 8 merge sources. One more refusal came from an epoch with a single replica, whose sequences are now
ignored. Then 4 of 16,852 seeds had a refusal: 3 had lost acknowledged writes, and in 1 every replica had gone back.

In 42,917 more seeds, 7 had a refusal. One had lost a write, one came from an attachment created in a single-replica epoch, and
one followed an operator's acceptance of torn blocks; the last two are fixed. In 4, every replica had gone back, but the history
shows no loss. A sequence belongs to the whole drive, so the client cannot tell whose commits were lost, and it refuses.

## A bounded list is not evidence

The simulator at first withdrew every fault that left a client as the only witness. Once it produced that case, 10 of 15,000 seeds
without other faults read old data. In the traced case (900631 with `--destroy-data`), the client was paused, another
node wrote, and further restarts pushed the decisive merge out of the 8 listed sources. Two restarts do that with three copies.

A longer list only moves the limit. The record now also holds the epoch of the last dropped source, and a client that accepted no epoch
since then refuses. To keep needless refusals rare, the list has 32 entries and a repeated merge replaces its own. Then none of the 15,000 fail.

## Negotiation

| Option | Result |
|---|---|
| A version exchange after the handshake | A round trip, and release 1.0.0 closes on an unknown message. |
| The version in the group record | Managers of release 1.0.0 drop the field. |
| The highest version in a spare byte of the reply | The first replies of each connection would lack the sequence. |
| A request flag that release 1.0.0 ignores | Used. |

Headers grow from 80 to 104 and from 48 to 80 bytes. Comparing an empty 2 GiB segment at a rejoin receives 88 KiB, up from 56.

## The fenced status

The manager tells a node of its fence when the fence starts. A refusal by one target proves no more, since the other may accept
the write and a repair may spread it. A write that was sent therefore waits for the answer to a detach request, which the
manager gives when the fence is complete. Returning a timeout at once would have been simpler, but most preempted writers would
then never see `TWINBLOCK_FENCED`. Without the wait, 4 of 13,015 seeds with fences and network faults fail; with it, none of 12,263.

## Takeover by reservation

Raising the access generation does not stop a node's old process: it adopts the new generation with the shared registration.
Failing the command would leave the new process no way to proceed. The command therefore fences the node's older attachments.
