# The search for a clean million seeds

The goal is 1,000,000 new seeds without a failure, a quarter of them with `--destroy-data`. It is not reached.

| Commit | Seeds | Failures | Not linearizable (G2) |
|---|---|---|---|
| 2dfe9f3 | 299,574 | 54 | 3 |
| a24dcda | 591,982 | 105, most from one regression in merges onto full drives | 12 |
| 194a995 | 437,876 | 10 | 0 |
| 3344fbf | 543,862 | 5 | 1 |
| 85bddf5 | 1,403,508 | 18 | 7 |

The causes of the first four rows are in the entries on the simulator's oracle, the metadata quorum, cloned targets, merges onto
full drives and unreturned calls. Seed 410206112 at 3344fbf is open; see [metadata-quorum.md](metadata-quorum.md).

A wrong guess: 438,000 seeds without a G2 failure seemed to show that old data was gone. At one in 200,000 that was luck, so
only batches of a million are informative now.

## Failures at 85bddf5

A seed replays only at its commit. The suffix D stands for `--destroy-data`.

| Seed | Check | Cause | State |
|---|---|---|---|
| 509005717D | G2 | The same faults as in 506026666D: a torn block under a damaged map page, beside a `syncing` replica. | passes at 6839e4f |
| 526032125 | G2 | Both replicas were rolled back. Target-1 kept its counter and listed commit 21 as torn, and target-3 lost power and the write. Probably (not confirmed) target-3, which has no witness, was taken as proof that the write was never acknowledged. | open: roll a block back on that proof only if no counter covers its commit |
| 506026666D | G2 | Product bug: a block of the only `in_sync` replica was torn and its map page damaged. `adopt_proven_state` replaced the suspect previous content with the never-written state of a `syncing` replica that had not copied the block, so reads returned zeros instead of an error. | fixed in 8c862b6 |
| 508039640D | G2 | The excluded case, which the simulator failed to withdraw: target-1 was rolled back past an acknowledged write, both hosts lost power, and a sector of target-2's copy became unreadable. The simulator's drive image still showed that copy as intact; why is not established (the sector held only zeros, and log replay fills unreadable sectors with zeros). | open, a mistake of the simulator; likely fix: `read_drive_image` reports a block with an unreadable sector as damaged |
| 510011926D | G2 | Product bug: the metadata and both current replicas were restored to before a failover, and target-3's witness proved its lost commits, but a forced recovery ran while the other one (target-1, rebooted) was restarting. `get_required_proof` considers only drives that reported, so target-1's later registration proved the old record, and the group served old data (from the trace and the code; not confirmed by a fix). | open: if any drive has lost commits, require a witness or an operator for a missed replica |
| 528041237 | G2 | Product bug, or an undocumented limit of M2: the metadata and two of three replicas were restored with a power loss, while the third (target-4, intact) was down; the restored pair merged with a former replica and served old data. Probably (not confirmed) target-4, down when the backup was taken, was no voter in it, so all voters had registered. | open: if a counted voter may have been restored, also wait for known targets that are not voters, or for an operator |
| 512019436 | G2 | Product bug: new discards that changed nothing used up the record of an unanswered one, whose resend then replaced a later write. | fixed in 53dbe01; an equal write that is applied or refused still uses up the record |

These are not traced:

| Seed | Check | Start of the message |
|---|---|---|
| 502006517D | E1 | one epoch has two active records |
| 527029425 | G3 | at the report of its fence, at 3763924865 ns, write b10c0003 was on target-2 but not on target-1 |
| 519001693 | clone | a clone has displaced its running original target-3/drive-1 |
| 528034374 | continuity | transmission 1 of a discard of attachment 4 at offset_bytes=20480 overlapped no write, but failed: NVMe status 0x6 |
| 514008777 | continuity | transmission 1 of a write of attachment 11 at offset_bytes=2560 overlapped no write, but failed: data loss |
| 515023472 | continuity | transmission 2 of a write of attachment 1099517357188 at offset_bytes=40960 overlapped no write, but failed: NBD error EIO |
| 502030321D | healing | a request, attach or detach of a client does not return |
| 501004682D | healing | cannot free space: volume-1: block 68 of segment 0 in group 1 has no intact copy |
| 500020942D | healing | the cluster is not healthy: unavailable; WAIT_CAUSE_NONE [] the manager's metadata is lost or older than the drives, so it refuses to lead |
| 502011692D | healing | the cluster is unavailable: ok; WAIT_CAUSE_NONE [] the cluster is at feature level 1, with the guarantees of release 1.0.0: a restored drive, a damage |
| 518045432 | healing | the cluster is unavailable: unavailable; WAIT_CAUSE_UNPROVEN_REPLICA [3] 1 groups have only copies that restarted without a proof that they lost no wr |
