# Lost commits, old metadata and other undetectable faults

**Problem.** The simulator returned stale data after several faults, and had been changed to avoid them. Each is either
fixed here, or shown to leave the same state as a fault that the design must survive unaided.

The limits that this page accepts were later removed: see [restart-witnesses.md](restart-witnesses.md),
[torn-blocks.md](torn-blocks.md) and [metadata-quorum.md](metadata-quorum.md).

## A drive loses its newest commits while its mirror is down

| Option | Result |
|---|---|
| A restarted replica never serves alone while another may return | Rejected. A crash of both targets with one dead for good would always need an operator, and E4 and R6 prescribe that the survivor serves. |
| Keep the entries of a damaged last record, and mark its blocks damaged | Rejected. A torn write would make acknowledged old data unreadable. |
| Acknowledge only after a successor record | Rejected: two serial device writes. |
| Wait only if the drive dropped a damaged last record | Chosen. Without it (`e4_last_commit`), 11 of 1,000 seeds with that fault return old data. |

The count of dropped records is in the superblock and is durable before the record is erased; otherwise a second crash
would hide it. The cost: after a torn write and the permanent loss of the mirror, an operator has to run salvage.

The old text said that the mirror had to be unreachable. That was wrong. When the only `in_sync` replica restarted, it
ignored a running `syncing` replica that had every recent write. The merge now copies from it (`e4_merge_syncing`, 4 in
1,000). It takes only blocks applied since the join epoch: older ones may be fenced, or stale after a salvage. A
restarted `syncing` replica keeps its join epoch for the merge and gets a new one afterwards. Marking blocks suspect under
the old join epoch would let a salvage believe that it had every write.

What remains cannot be detected:

- An image that is not behind the stored commit sequence is byte for byte a drive that crashed when the image was taken.
  The same holds if corruption removes the last header without a trace. E4 defines a rollback by that sequence.
- A corrupted last commit on every replica equals one power loss that tore the write on all, after which the group must
  recover unaided.
- After a salvage the operator has chosen the torn reading. Listing the whole group as lost would be strict, but would
  destroy a volume after nearly every such power loss.

One weakness remained in release 1.0.0. After dropping a damaged last record, the store takes up to 100 ms to give its
predecessor a new successor. If it crashes in that time and the predecessor's data is corrupted too, the next open drops
that record as well, although it was complete. It is counted, so only a salvage can lose it (seed 600276764 at 175a275).
R7 has removed it: damaged data no longer drops a record, and only lists its blocks as torn.

The simulator compares the drive images before and after the fault, and omits only the blocks that differ, only in these
cases. It needed that in 33 of 8,091 runs that all destroyed data.

### A corrupted last commit beside a corrupted map page

Seed 810368375 at 4ffbcaf destroyed all three copies of one acknowledged discard: the last commit on A, the map page on B and
the checkpoint on C. The merge filled B's suspect block from A, which had the previous version. The same drives result when the
write was still in flight, A tore it, and B alone suffered corruption. In that case the write is unsettled on B, as it was
here, and A's version is the right one and must survive. Refusing to fill suspect blocks from a replica that has dropped a commit
would therefore lose up to a map page of acknowledged blocks to one corruption and a power loss. Waiting for a salvage, as E4 does
when B is gone entirely, would keep the data but stop the group after one corruption and a power loss, and the salvage would then
return the same old version. The merge is unchanged, which is a choice for availability, and the case is documented. If B had received the settle message, the page's highest version could reveal the loss; that is not
built. The oracle does not recognize this case, so the seed still fails.

## Managers on a metadata backup

Backup: A and B are `in_sync`. Then A dies, B goes on, and the managers restart on the backup while only A is up. They see
exactly what they would see if B had died with them, and a manager must fail over a group whose survivor it can reach.
Only a commit quorum of targets would tell the two apart, and a cluster of two targets has none after one failure. With
the injector unrestricted, this returned old data in 1 of 5,000 seeds.

Nodes are the only other witnesses. A node that registers with a later epoch now makes that group wait for its replicas.
It cannot depose the leader, because clients are not trusted that far, and its claim is void once all replicas have
registered. A marker file beside the store was considered; a restore of the directory or of the machine restores it too.

The injector used to require a healthy cluster at the backup and at the restore. It now only starts the managers after
the other faults have ended.

## Metadata recovery without a volume's targets

Recovery cannot know that the volume exists, so it cannot refuse. The harm was that a detach of an unknown volume was
confirmed. It now fails if the volume's id predates the recovery, and the simulator recovers with targets absent.

## Salvage undid a write that a read had returned

A replica that serves alone returns its unsettled blocks, and its former mirror still counted as complete. The first
analysis saw only one alternative, to mark every block lost. But no write is admitted in such an epoch, so the blocks at
risk are known at its install. The replica lists them with their versions, and salvage marks one lost only if no source
has that version. Without the list (`r5_unmirrored_writes`), 9 of 1,500 seeds with that fault fail.

## Rot in the only copy of a half-written block

Writing the old content under a higher version is unsafe: a slower write between the two versions would be answered as
superseded, and lost. E5 is the one checked way to go back, so the holder asks to rejoin when an `in_sync` replica lacks
the damaged version. If only a `syncing` replica lacks it, or the damage is found in a merge, the write may have been
acknowledged, and the block stays unreadable as R4 says.

Until the rejoin, reads and partial writes of such a block failed, although a mirror had its current data (seed 1016008744 at 2091dfe).
The client now sees the same proof in its replies, and repeats the read every 50 ms until its timeout. Returning the mirror's data at once was
rejected, because a partial write on that base could get a version below the damaged one. Waiting for the next epoch would miss an overwrite by another node.
