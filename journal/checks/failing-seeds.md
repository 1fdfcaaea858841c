# The search for a clean million seeds

The goal is 1,000,000 new seeds without a failure, a quarter of them with `--destroy-data`. It is not reached.

| Commit | Seeds | Failures | Not linearizable (G2) |
|---|---|---|---|
| 2dfe9f3 | 299,574 | 54 | 3 |
| a24dcda | 591,982 | 105 | 12 |
| 194a995 | 437,876 | 10 | 0 |
| 3344fbf | 543,862 | 5 | 1 |
| 85bddf5 | 1,403,508 | 18 | 7 |
| 74ae06a | 1,041,151 | 95 | 5 |
| 2a55612 | 1,059,079 | 12 | 5 |
| 6d93495 | 1,208,084 | 6 | 3 |
| 0b70241 | 1,525,459 | 5 | 1 |
| 2091dfe | 3,162,457 | 13 | 1 |
| 3c9a8a2 | 1,054,382 | 4 | 1 |
| f93c430 | 1,054,389 | 2 | 1 |
| 53972c4 | 1,048,908 | 2 | 1 |
| 6cf8a0b | 1,042,438 | 2 | 0 |
| df6ded6 | 521,539 | 56 | 0 |
| 2cf3228 | 1,002,209 | 3 | 1 |
| 0ed6670 | 1,074,687 | 3 | 0 |
| 78b72cb | 1,036,473 | 10 | 1 |
| ba18524 | 1,003,375 | 5 | 0 |
| 5e61788 | 1,032,868 | 3 | 2 |
| 226b61c | 1,076,030 | 4 | 1 |
| 51a189d | 500,000 | 2 | 0 |
| c003f25, a2a942d | 500,000 | 3 | 0 |
| b494ea7 | 115,078 | 3 | 0 |
| 9d996ef | 135,526 | 5 | 0 |
| 4765c42 | 356,394 | 7 | 0 |
| 03e0ff7 | 446,409 | 11 | 1 |
| 34fd9764 | 300,000 | 14 | 0 |
| f3a065d5, only `--destroy-data` | 1,599 | 0 | 0 |

The causes of the first four rows are in the entries on the simulator's oracle, the metadata quorum, cloned targets, merges onto
full drives and unreturned calls. Most failures at a24dcda and 74ae06a came from one regression each. Evictions, the space rules and
their faults are in df6ded6 and from 78b72cb on. The 44 failures of the full-pool check and 4 waits for space at df6ded6 have no rows
below: they pass with c4c13fd and with automatic salvage avoiding full drives, but were not traced one by one.

## Wrong guesses

- 438,000 seeds without a G2 failure seemed to show that old data was gone. At one in 200,000 that was luck, so only batches
  of a million are informative.
- Fixing every failure of a batch was expected to give a clean one within a few rounds. The rate fell from 13 to between 2 and 4 per
  million and stayed there for seven commits. Nearly every failure had a new cause, so each fix removes little of the rest.
- Failures were expected to be mostly product bugs. About half of the causes are in the simulator: its damage log, which decides
  what is the excluded case, its operator, or its history search. Several of those corrections accept more results or withdraw more
  faults; [testing.md](../../docs/internals/testing.md) lists them as limits.
- A fix for one seed in a million, checked with 5,000 seeds, seemed safe. 5e61788 rolled back acknowledged writes in two seeds of the next
  million, so every protocol change needs a full batch.
- Runs focused with `--faults` on the kinds of a recent failure were expected to find its variants quickly. Two searches of 150,000 seeds
  each, in the front ends and the fences, found none. Those on drive damage and metadata found a few.

## Disputed withdrawals

A second reader found that two corrections do not follow from the literal definition of the excluded case. The first stands.

| Commit | Objection | Reason to keep it |
|---|---|---|
| 0d1c127 | A former replica holds the write intact, although unsettled. | The drives equal those after a plain site power loss, which must need no operator. |
| a39a8ff | The counter of the replica with the damaged map page survives. | None: the group now [waits](../defects/recovery.md#a-replica-with-a-damaged-map-page-took-old-data-from-a-restored-mirror), and the correction is reverted. |

## Causes

A seed replays only at its commit. The suffix D stands for `--destroy-data`.

| Seed | Commit | Check | Cause | State |
|---|---|---|---|---|
| 509005717D | 85bddf5 | G2 | Product bug, as 506026666D. With only that fix applied to this commit, the trace is equal until the torn block is resolved, and the seed passes. | fixed in 8c862b6 |
| 506026666D | 85bddf5 | G2 | Product bug: a block of the only `in_sync` replica was torn and its map page damaged. `adopt_proven_state` replaced the suspect previous content with the never-written state of a `syncing` replica that had not copied the block, so reads returned zeros instead of an error. | fixed in 8c862b6 |
| 512019436 | 85bddf5 | G2 | Product bug: new discards that changed nothing used up the record of an unanswered one, whose resend then replaced a later write. | fixed in 53dbe01 |
| 410206112 | 3344fbf | reservation | Product bug: a forced recovery gave a former replica's old volume record a new version, which replaced the record of the returning replicas. | fixed in e04eabd |
| 527029425 | 46588aa | G3 | Product bug. The metadata was restored to before an attach, which needs no vote, so `volume fence` found no attachment and succeeded while both replicas were down. | fixed in eb5fadb |
| 502030321D | 46588aa | healing | Mistake of the simulator. The operator left just before a merge found a damaged map page and needed `confirm-drives`, so a restarted daemon kept waiting to resume that volume. | fixed in 4f15276 |
| 528041237 | 46588aa | G2 | Product bug: target-4 had been replaced in its groups and was no voter in the backup, then got the only current copy. The leader waited only for all voters, two of which were restored. It now waits for every listed target and drive. | fixed in 2ac943a |
| 502006517D | 46588aa | E1 | Product bug: with two voters, epochs with one replica need no vote. After a backup that replica's drive never opened, a clone on its target counted as its vote, the group skipped no epochs, and a salvage reissued epoch 3. A target with a failed drive no longer proves the metadata, and every group skips. | fixed in 2ac943a |
| 510011926D | 46588aa | G2 | Product bug: a replica that a forced recovery had missed returned after a reboot and a restore, and its registration proved the old group record. | fixed in 781d5dc |
| 502011692D | 46588aa | healing | Product bug: a recovery that heard only from a failed drive needed no flag, and lowered the feature level to 1. Also a mistake of the simulator: after a withdrawn rollback it kept the UUID of a reformatted drive, so the operator never replaced it. | fixed in 781d5dc and in `try_damage_disk` |
| 500020942D | 46588aa | healing | Mistake of the simulator: its operator kept a drive that held only the deletion records of a second history, although the refusal named that target. | fixed in e1e1d08 |
| 7810310D | 46588aa | G2 | Product bug: a recovery forgot a rollback that only the manager still knew, and a merge with that replica proved its rebooted, restored mirror. | fixed in a6e59b9 |
| 519001693 | 46588aa | clone | Product bug: a metadata recovery stored no location for a drive without replicas, so a clone that appeared just afterwards registered before its original. | fixed in 75e8ead |
| 518045432 | 46588aa | healing | Product bug: a drive that failed during a join reported the replica as having a damaged map. The mark outlasted the failure, so after a site power loss the merge of all members lacked one source. | fixed in 4f22cae |
| 526032125 | 46588aa | G2 | Product bug. A restored mirror without a witness was taken as proof that a torn write was never acknowledged, although the holder's counter covered that commit. | fixed in b31548a |
| 508039640D | 46588aa | G2 | Mistake of the simulator: the excluded case. Opening the drive image rewrote the last record and so repaired an unreadable sector of zeros, which the running target could not read. Both hosts had lost power and all clients had crashed. | fixed in 671bfb8 |
| 501004682D | 46588aa | healing | Product bug. A replica without a witness merged a corrupted unacknowledged write over its own intact content; it now lists the block as torn and keeps that content. | fixed in b31548a |
| 514008777 | 46588aa | continuity | Mistake of the simulator. A site power loss tore one write on both mirrors, so a partial write to that block had to fail. | fixed in 5946c2d |
| 7200711D | 46588aa | G2 | Product bug, as 526032125. The `syncing` replica was rolled back to a torn commit that its counter covered, and the restored `in_sync` one, without a witness, counted as proof against that acknowledged write. With only that fix applied to this commit, the trace is equal until the merge reads the block, and the seed passes. | fixed in b31548a |
| 528034374 | 46588aa | continuity | Product bug: the timeout of one request also failed all that waited behind a resend, one of them after only 0.24 s. | fixed in 4bb8db3 |
| 515023472 | 46588aa | continuity | Mistake of the simulator: the first transmission went to a shared export beside another writer, and the resend to its exclusive successor. The check used only the successor's mode. | fixed in 4bb8db3 |
| 742, 752, 912, 1033, 1178, 2914 D | 46588aa with the first salvage oracle | G4 | Product bug: a salvage lost every block if the last replica failed while it served alone, although the former replica had missed no acknowledged write. | fixed in 9acfb24 |
| 700000493D, `--faults last_commit_rot last_commit_rollback half_write_rot` | 801ec0a with the change of b31548a | G2 | Mistake of the simulator. The last commit was zeroed on both replicas, and only the syncing one kept its counter. The group waited, until the simulated operator confirmed the other drive. | fixed in b612559 |
| 302899D | 2a1d3aa | healing | Product bug, a regression of the wait for all drives: a drive that had failed in an earlier incarnation made its running target count as restarted. | fixed in 41faeaf |
| 304722D | 2a1d3aa | healing | Product bug, a regression of the same change: the leader awaited a removed clone that had already registered in its term. | fixed in b597fa9 |
| 600016872D 600019004D 601002192D 601006279D 601017080D 602021107D 602025830D 602025964D 603000972D 603019387D 603026359D 604018245D 604028235D 604031653D 604031963D 605002022D 605004633D 605013588D 606004498D 606005115D 606013617D 607019605D 608001475D 608014659D 609022248D 609024341D 609024773D 610004452D 611002820D 611008719D 611009026D 611013676D 611017896D 611022023D 612013979D 612017694D 612020496D 614006364D 614010430D 617049176 617052076 618019707 618027431 618027633 619032406 620016061 620018389 621011608 621012032 623026171 623028364 624005203 625000769 625034783 626005547 626038558 626047004 627014480 627020438 628020192 628022746 630014734 630014857 631018985 631031469 631033613 | 74ae06a | healing or G7 | RESTARTED_VOTERS. Not traced one by one; all pass at 74ae06a with the fixes of 302899D and 304722D, the second of which also lets the oracle explain the wait for an accepted clone that is gone. | fixed in b597fa9 and 41faeaf |
| 602010449D, 611007245D, 611014355D, 623007215 | 74ae06a | G2 | Product bug: no reporting drive had the epochs of an earlier recovery, so a forced recovery and a salvage issued lower ones. | fixed in a6e59b9 |
| 613019932D | 74ae06a | G2 | Product bug: a recovery took the revision of a current sibling drive as proof for a restored drive of a rebooted target. | fixed in 6b5c886 |
| 610000061D, 600012242D, 606008515D, 601014195D, 611006861D | 74ae06a | G1 | Mistake of the simulator: the write was on an accepted clone, and the audit read its original. | fixed in a0ca287 |
| 611000858D | 74ae06a | healing | Mistake of the simulator: a power loss undid an interrupted formatting, damage was recorded under the first UUID, and the operator did not replace the drive. | fixed in c04c921 |
| 78000401D | 74ae06a | healing | Product bug: the clone of a sealed drive registered and disappeared, and M2 awaited that drive again for ever. | fixed in b597fa9 |
| 601023240D | 74ae06a | G4 | Product bug. Two of three replicas rejoined in turn to drop a damaged half-write, and copied it back from each other, until the only intact replica was lost. | fixed in a97d1f4 |
| 7504787 (front-end, manager and pause faults only) | 74ae06a | continuity | Product bug: after a short manager outage the daemon assumed a reader for 2 s, and failed a repeated discard that nobody had read. | fixed in 591b6aa |
| 7517634 (the same faults) | 74ae06a with 591b6aa | reservation | Product bug: a write that a stopping export refused had no record. Its error was lost, and its resend to the next export outlasted another node's reservation. | fixed in ab5487e |
| 606018086, 609006662, 614024544, 615010077, 602004929, 602007499, 611014621, 603005350, 604029688 D | 74ae06a | G4 | Mistake of the simulator: a running drive whose store no longer opened held a half-write that no image showed. | fixed in 69ad6a3 |
| 610007413 D | 74ae06a | G4 | Mistake of the simulator: the same, with the half-write damaged and passed on by a copy. | fixed in d4503aa |
| 602002232 D | 74ae06a | healing | Mistake of the simulator: such a drive also had a damaged map page, and marked its blocks as lost. | fixed in 69ad6a3 |
| 602009253 D | 74ae06a | G4 | Mistake of the simulator: one salvage command also covered an unproven group that the status listed under another cause. | fixed in 69ad6a3 |
| 603004909, 610008707 D | 74ae06a | healing, G7 | Mistake of the simulator: a replica found a damaged map page while the G7 check had stopped all managers. | fixed in 69ad6a3 |
| 608001180D 606017519D | 74ae06a | continuity | Product bug: an exclusive write that a lost block refused was not repeated with a new token. | fixed in 7a589b9; oracle restored in 08c13e7 |
| 629001705 | 74ae06a | healing | Product bug: a rejoin stored a torn version, the source crashed before it sent the previous content, and the resumed copy skipped the block. The mirror's next rejoin dropped the last copy. The same order remains for an in_sync destination with a damaged map, and for one that joined before the torn write. | fixed in 5e61788 |
| 7803984 (front-end faults only) | 39dbe6b | G7 | Product bug of 591b6aa: without managers each suspected resend waited 5 s, and a host with a 2 s timeout used up its retries. | fixed in 2a55612 |
| 709018605D | 2a55612 | G2 | Product bug: a seal erased the counter of a host that never rebooted, and was then lost with the metadata. Without that witness, a restored mirror proved a damaged write unacknowledged. | fixed in a1c4272 |
| 717010314 | 2a55612 | healing | Product bug. A start crashed before it had rolled back a torn commit, and the next one ignored the older counter. | fixed in 0fdd451 |
| 701011962D | 2a55612 | G2 | Mistake of the simulator: the excluded case, a restored mirror beside a damaged map page. The damage log applied a clone's image to the original, and took its counter for a witness of the loss. | fixed in 6d93495 |
| 714010197, 700025521 D, 708022193 D | 2a55612 | G4 | Mistake of the simulator: a fault hit the last commit of a running drive, so no image showed a half-write that only this drive had. | fixed in a57b379 |
| 725000494 | 2a55612 | G4 | Mistake of the simulator: a block was corrupted on the only in_sync replica, and the former replica with its intact copy was blanked later. The oracle still counted that copy. | fixed in 6d7dd81 |
| 713015172D | 2a55612 | G2 | Mistake of the simulator: one daemon process deferred an NVMe command, and the next received its data while draining too. The host took that data for deferred, and removed the write from the history. | fixed in 2220905 |
| 722016060 | 2a55612 | G2 | Product bug: a recovery from a backup rebuilt the group but kept the drive's count of discarded commits. The replica lost its unknown tail and disproved an acknowledged torn write. | fixed in c276cd3 |
| 728010639 | 2a55612 | healing | Product bug: a target restarted with one failed drive, so a forced recovery treated its other, witnessed drive as rebooted, and that drive's group needed an operator. | fixed in 7112f0c |
| 731031359 | 2a55612 | healing | Product bug: a drive that was rejected as a duplicate stored a revision of the current term, and its clone carried it to another target, so current metadata counted as stale. | fixed in f77bf2d |
| 705015297D | 2a55612 | G2 | Product bug. A confirmed drive with a zeroed commit served alone, and its rolled-back mirror dropped the only copy of the write. | fixed in 26c5fda |
| 9301222D (--faults cloned_drive lagging_clone moved_drive power_loss manager_crash blank_drive map_page_rot target_crash) | 2a55612 | G2 | Mistake of the simulator: a lagging clone registered but never served, and its original then counted as a restored drive with a witness. The injector therefore allowed the excluded case: a damaged map page beside a mirror restored without a witness. | hidden by a39a8ff, then [fixed](../defects/recovery.md#a-replica-with-a-damaged-map-page-took-old-data-from-a-restored-mirror) |
| 9305531 (focused faults) | 2a55612 | G4 | Product bug: two transient read errors hit a read and its only retry, and the last copy of an intact block stayed marked as damaged. | mitigated in 0b70241 by four retries |
| 809022235D | 6d93495 | G2 | Product bug: one of two voters served alone, returned an unmirrored write and was rolled back. A metadata recovery took the other two targets as a majority that proved the evicted mirror. | fixed in 1fb408a |
| 810014564D | 6d93495 | G2 | The excluded case, and a mistake of the simulator: both replicas that acknowledged a resent write were rolled back without a witness. The injector counted the unsettled first attempt on a former replica as a copy. | withdrawn since 0d1c127 |
| 812021350D | 6d93495 | G2 | Product bug: after a daemon restart, a new NVMe controller got the id of a lost one. Its shutdown removed the lost controller's write records, so a queued resend of a discard was applied over a later write. | fixed in 3c0daea |
| 816023212 | 6d93495 | reservation | Product bug: F5 acknowledged a repeated discard after only a read. The read stalled while a reservation aborted the node's writes, and then saw another node's zeros. | fixed in b8c57aa |
| 2524 | an unpublished commit before 6d93495 | G2 | Product bug: F5 acknowledged a new discard after only a read, so an earlier failed write that was still in the network replaced it. | fixed in b8c57aa |
| 803021220D | 6d93495 | healing | Product bug: a merge source that kept running passed its damage mark on to its next merge. A client that had attached in between refused the intact group after the mirror's rollback (C5). | fixed in 94aebd4 |
| 826001779 | 6d93495 | healing | Product bug: a shard without a drive of the group registered at a replica's previous address. That rules out clones, but the manager did not reconcile the group again. | fixed in b52402c |
| 902021871D | 0b70241 | G2 | Product bug: a confirmed replica whose last commit was zeroed served without a merge. Its reachable mirror had an unknown tail, rejoined as syncing, and dropped the only intact copy. | fixed in 778e623 |
| 920037320 | 0b70241 | G3 | Product bug. A writer of a detached export reconnected to a read-only export, which was then fenced. That left the NBD name writable, so the writer reached the next exclusive export. | fixed in 4a8c2db |
| 917036739 | 0b70241 | G7 | Mistake of the simulator, on a documented product limit. A new discard resembled a resend and waited for a manager (F5, up to 5 s), and the NVMe host had a timeout of 1 s. The hosts now wait for the reply; the discard can still fail as an ambiguous write. | fixed in 2d8b57d |
| 929004676 | 0b70241 | healing | Product bug. A resolved torn block stayed in the status until the end of a pass over all torn blocks. Blocks that awaited space prolonged the pass, and each confirmation of the operator restarted it. | fixed in f9f87c5 |
| 929029777 | 0b70241 | livelock | Mistake of the simulator. Its NBD kernel device reconnected to a draining daemon, which closed each connection after 1 ms because the drain timeout had expired; the checker's cost grows with each connection. A real device gets a socket only from the next process. | fixed in 77fa0fb |
| 1016008744 | 2091dfe | continuity | Product bug: a partial write failed on a block whose unacknowledged newest version had rotted on its only holder, just before the rejoin that drops it. The client now waits for that rejoin. | fixed in 13f7f1b |
| 1015021013 | 2091dfe | continuity | Mistake of the simulator: with the metadata lost, no manager could exclude a reader, so a repeated and overwritten discard was ambiguous. The check accepted that only in runs with a second attachment. | fixed in 3c9a8a2 |
| 1125073098 | 2091dfe | continuity | Mistake of the simulator: with the metadata lost or stale, no manager could exclude a reader, so a repeated and overwritten discard was ambiguous. The check accepted that only in runs with a second attachment. | fixed in 3c9a8a2 |
| 1122010608 | 2091dfe | continuity | Mistake of the simulator: with the metadata lost or stale, no manager could exclude a reader, so a repeated and overwritten discard was ambiguous. The check accepted that only in runs with a second attachment. | fixed in 3c9a8a2 |
| 1013028576, 1010017902 D | 2091dfe | G5 | Mistake of the simulator, on a documented product limit. Since 8f765d9 a daemon is ready while an export with an unavailable volume still resumes and holds its IO; the check ended the planned restart of all exports at that time. | fixed in 1d6d4d8 |
| 1107024351 D | 2091dfe | G2 | Product bug. A leader on a backup waited for a proposed epoch (M4) and collected the vote of the evicted replica. A later forced recovery took that vote as proof that no later epoch existed. | fixed in 5a6986f |
| 1107017029 D | 2091dfe | G4 | Mistake of the simulator. The metadata and both replicas were erased, but the oracle inspected the group of a second history that had the same id. | fixed in 37dbfe2 |
| 1010017028D | 2091dfe | healing | Product bug. A copy took a corrupted half-write from its holder, not from the mirror that listed it as torn, so the previous content had one copy and was lost with that drive. | fixed in eed0b02 |
| 3101000118D | 2091dfe | G4 | Mistake of the simulator. One version lost all its copies twice, and the oracle expected the second repair from the former replica that had been deleted after the first. | fixed in c2e3fcc |
| 1100002720D | 2091dfe | healing | Mistake of the simulator. A fault hit the log entries and the data of a half-write, so the image showed the older intact block; the running target kept the version, and two mirrors without a witness rightly listed it as torn. | fixed in f93c430 |
| 1010017902D | 2091dfe | G5 | The cause of 1013028576: after a planned restart one export was still resuming when the daemon was ready, and the simulator ended the excluded time there. | fixed in 1d6d4d8 |
| 3400001796D, 3400005122D (--faults cloned_drive,failover_backup,lagging_clone,metadata_loss,metadata_rollback,moved_drive,power_loss,rollback,target_crash) | 2091dfe | healing | Product bug: a second clone on one host lacked the commits of the first, and a metadata recovery attributed that rollback to the intact original, whose groups then needed an operator. | fixed in 2cebabc |
| 1103008381D | 2091dfe | healing | Product bug: nodes reported the last target as unreachable at its previous address, which the waiting groups still named. It stayed excluded, so the salvage was refused. | fixed in c961071 |
| 1108014154D, 1111032577D | 2091dfe | healing | Product bug: a leader with unverified metadata accepted a clone only in memory. After the clone was gone, it refused the intact original as a duplicate, and also `confirm-metadata`. | fixed in c961071 |
| 1212000926 | 3c9a8a2 | continuity | Product bug: the next export inherited the write records of a removed NBD device, whose client cannot reach it, and failed a new discard. | fixed in 21d2b94 |
| 1217023678 | 3c9a8a2 | G4 | Mistake of the simulator: a salvage reads one drive of each target, and the oracle missed a second drive that only an unsent epoch named. The product's limit remains: the blank syncing replica displaces the former one, whose intact blocks are marked as lost. | fixed in 37f9f42 |
| 1209017080D | 3c9a8a2 | G2 | Mistake of the simulator: the excluded case. One copy was zeroed with its last commit during a reboot, and the other erased. The damage log took the counter of the incarnation that rejoined after the loss for a witness. | fixed in a0cceaa |
| 1206015301D | 3c9a8a2 | healing | Mistake of the simulator: a second history installed an epoch but never activated it, so the operator did not format the drives that the refusal named. | fixed in f74da27 |
| 3408002692D (--faults metadata_loss,failover_backup,last_commit_rot,last_commit_rollback,zeroed_sector,total_power_loss,read_error_at_start) | 35dea63 | G2 | The excluded case, and a mistake of the simulator: after a power loss of both hosts, a write was torn on one drive, and on the other a zeroed sector hid the unknown tail that an unreadable one had left. The injector saw no change of the commit sequence. | withdrawn since 53972c4 |
| 1331008151 | f93c430 | G2 | Product bug. A crash lost the fact that a client used the empty NBD name. The resumed daemon stopped before the client reconnected, and the client reached another volume on that socket. | fixed in f16c344 |
| 1312027263 | f93c430 | healing | Mistake of the simulator: with two small targets, it tried to free space before its operator had replaced the old image of a moved drive, which the manager refused as a duplicate. | fixed in 40badca |
| 3106702039D, `--faults blank_only_copy last_commit_rot outage_rot site_target_loss` | a0cceaa | G2 | Mistake of the simulator. All three last commits were destroyed, the syncing replica's by zeroing, which returned the block to its suspect mark. The damage log did not count that as earlier content, so the operator confirmed that drive and ended the group's wait. | fixed in cdbb33e |
| 3106303444D, `--faults blank_drive half_write_rot manager_pause metadata_loss outage_rot power_loss` | a0cceaa | G4 | Mistake of the simulator. A block was corrupted on both members, and nobody read it before the group was whole and its former replica deleted. The oracle still expected a repair from that replica. | fixed in cdbb33e |
| 1410004875D | 53972c4 | G2 | Mistake of the simulator: the excluded case. One mirror was restored and the other's copy corrupted; an unsynced newer write hid that from the image, until a power loss took the write and the last witness. | fixed in cdbb33e |
| 3642023951D (--faults failover_backup,metadata_loss,swapped_addresses,last_commit_rollback,site_target_loss,clean_stop,map_page_rot,outage_rot) | 53972c4 | G2 | The excluded case, and a mistake of the simulator: the only replica of a write that a read had returned was restored together with the metadata, and its host rebooted. A damaged map page hid the older version from the injector. | withdrawn since 0b5c83c |
| 1410024737D | 53972c4 | healing | Mistake of the simulator: a running drive of a second history had an image that would not open, so the operator did not format it. | fixed in 3aad7e3 |
| 1607008359 | df6ded6 | G1 | Mistake of the simulator: zeroing cut the log of a running drive before the replica joined there, so the audited image lacked every later commit but counted as intact. | fixed in 2c14419 |
| 1607011591 | df6ded6 | G3 | Product bug: a newer, damaged, unacknowledged version hid a fenced write that only some replicas had. The fence completed before the rejoin that uncovered it. | fixed in a58747b |
| 1621011142 | df6ded6 | livelock | Slow search in the history checker: a valid history with dozens of concurrent partial writes and a miscompare exceeded the seed's timeout. | fixed in 9374323 |
| 1620008695 | df6ded6 | continuity | Product bug: the next export inherited the write records of a removed NBD device, and failed a new discard. | fixed in 21d2b94 |
| 1627009289 | df6ded6 | healing | A repeated automatic salvage no longer counted the returned in_sync replica as complete. | fixed in 6c1b9ac |
| 1604002248D | df6ded6 | healing | A repeated automatic salvage took a version that the first had copied for a dropped one. | fixed in 6c1b9ac |
| 1617010810 | df6ded6 | healing | The evicted drive restarted and lacked settles that its log had dropped at the end of a zone. | fixed in 6c1b9ac |
| 1602004083D (R9 fault list) | df6ded6 | healing | The same. The fix changes this seed's schedule, so its pass is weak evidence. | fixed in 6c1b9ac |
| 3355 | 4babe72 | healing | A repeated automatic salvage. Not traced; passes at 4babe72 with the fix. | fixed in 6c1b9ac |
| 1510018846D | 6cf8a0b | G4 | Product bug. A settled block was corrupted on both replicas, and a resent write restored one. The other retried its repair only once in each epoch. | fixed in 2cf3228 |
| 1528015533 | 6cf8a0b | E1 | Product bug: a forced recovery missed all drives of the groups that were created after an earlier recovery, and issued their ids again. | fixed in f749bdd |
| 1706014191D | 2cf3228 | G2 | Product bug. The drives of both voting shards were erased, so a forced recovery found only an old target list, missed no drive of the second target, and trusted a record whose missing replica had later served alone. | fixed in eed551f |
| 1731030460 | 2cf3228 | continuity | Product bug (inferred from the trace and the fix): the daemon read two transmissions of one write on connections that it still considered open, counted them as overwrites of each other, and refused the third. | fixed in b030939 |
| 1710020535D | 2cf3228 | G1 | Mistake of the simulator: zeroing took a commit from the drive's durable image, which the audit reads, but not from the image with unsynced writes, which the damage log compared. | fixed in 0ed6670 |
| 24373 | before c4c13fd | healing | An automatic salvage repeated after a metadata recovery could not prove a block. | fixed in 6c1b9ac |
| 21105, 6237 | before c4c13fd | space | Test defect: the full-pool check began with a failed drive. | fixed in c4c13fd |
| 28351 | before c4c13fd | space | Test defect: the full-pool check began with quarantined targets. | fixed in c4c13fd |
| 1808011091D | 0ed6670 | G4 | Mistake of the simulator: it expected a repair from a copy that an unacknowledged write had overwritten on the syncing replica. The product's limit remains: such a write can replace the last intact copy, and the block then fails reads. | fixed in 49776ec |
| 1812002913 | 0ed6670 | healing | Product bug. Repair always took the lowest damaged block, and a full drive made the low ones return faster than they were tried. A higher damaged half-write never caused its rejoin, so its reads timed out. | fixed in b540d46 |
| 1820019888 | 0ed6670 | livelock | Mistake of the history checker. Its first search order took minutes to reach its limit on a valid history that a later order decides in milliseconds. | fixed in 080a553 |
| 1923038762 | 78b72cb | G4 | Mistake of the simulator: it expected a repair from a former replica that was deleted when the group became whole on running drives with damaged logs. | fixed in 49776ec |
| 1923055331 | 78b72cb | G2 | Mistake of the simulator: it injected the excluded case. One copy was restored without a witness, and no image had shown the damage of the other's map page, whose checkpoint was still being written. | fixed in 6da219b |
| 1921022185 | 78b72cb | livelock | Mistake of the history checker, as 1820019888. | fixed in 080a553 |
| 1908009166 D | 78b72cb | livelock | Mistake of the history checker. A search revisited failed states exponentially often without a backtrack, so it never reached its limit and the other orders never ran. | fixed in 3c0257a |
| 1931026409 | 78b72cb | livelock | Mistake of the history checker, as 1908009166. | fixed in 3c0257a |
| 1912025969 | 78b72cb | healing | Product bug. The successor of a crashed export inherited the record of an incomplete NBD write, which matches any data, and failed new writes. | fixed in ae2875f |
| 1908013041D | 78b72cb | healing | Product bug. The former `in_sync` replica had joined an automatic salvage when the other source was erased, and it waited for that source although it had every block. | fixed in ce58ca2 |
| 1902000611D | 78b72cb | healing | Mistake of the simulator. The `in_sync` replica was erased, and the only other current copy of a block was corrupted. The automatic salvage rightly waited for an operator (R9), which the oracle did not allow. | fixed in ce58ca2 |
| 1906008107D, 1907000429D | 78b72cb | healing | Mistake of the simulator. The sources of an automatic salvage had only a corrupted copy of a block's newest version, and the former `in_sync` replica returned without a witness. The oracle did not allow the wait for its confirmation (R9, E6). | fixed in ce58ca2 |
| 2009021563D | ba18524 | G4 | Product bug, since 97416fa: a node knew an epoch whose activation had reached no replica. Accepting the unproven group did not end that dispute, and the salvage marked intact blocks as lost. | fixed in 7a72166 |
| 2023005672 | ba18524 | space | Mistake of the simulator. A report from the last fault evicted a drive just after the full-pool check had found all drives usable. | fixed in 6a6ef22 |
| 2029005297 | ba18524 | space | Mistake of the simulator. The manager had refused to end a drain while it awaited a recovery, and the full-pool check ran with that target still drained. | fixed in 6a6ef22 |
| 2014004038 | ba18524 | space | Mistake of the simulator. A target with an unknown volume keeps its former replicas by design, so moves freed no space. The check now deletes unknown volumes first, as the status advises. | fixed in 6a6ef22 |
| 2001011694D | ba18524 | healing | Product bug. A node had seen a reservation change that reached no target, and a restore of the metadata dropped it. The targets then refused the node's higher access generation for ever; the manager now fences that attachment. | fixed in ce2f677 |
| 2114010627 | 5e61788 | G2 | Product bug, since 5e61788: a rejoin stored a torn block's previous content (never written, so without applied_epoch) before its version. In between, the source took that replica as a proof, and rolled back an acknowledged write. | fixed in 02b400a |
| 2115005648 | 5e61788 | healing | Mistake of the simulator. The manager refused to remove the limit of 10 IOPS until a target had registered. The service check ran before the retry 5 s later, and an NVMe host reached its 1 s timeout under the limit. | fixed in 3bb87a3 |
| 2111022001D | 5e61788 | G2 | Product bug, introduced by 5e61788. A rejoin stored a torn block's unwritten previous content before the torn version. An unwritten block has no `applied_epoch`, so the mirrors took it as proof and rolled back an acknowledged write. | fixed in 02b400a |
| 2231018487 | 226b61c | G2 | Product bug: reads returned an unacknowledged discard from a replica that served alone in epoch 2; then its drive was rolled back and the metadata restored. After the recovery the outdated mirror served, although the manager detected the rollback, a node reported epoch 2 and the mirror had installed epoch 3: the registration of a rolled-back drive also clears `is_epoch_disputed`. | [fixed](../defects/operations.md#restored-metadata-and-a-rolled-back-replica-undid-a-value-that-was-read) |
| 2216018308 | 226b61c | healing | Product bug. An unacknowledged write (version 19:12) reached the evicted replica and its successor, but not the `in_sync` replica, which crashed. That replica rejoined the automatic salvage while the successor's drive hung, so epoch 22 omitted the successor, and `add_salvage_source` gives a re-added source no `continuous_since_epoch`. Both copies of the write then count as possibly dropped, and the group waits for an operator although all drives are intact. | fixed; see [the entry](../defects/recovery.md#a-repeated-automatic-salvage-waited-for-an-operator-with-intact-data) |
| 2209018596D | 226b61c | healing | Product bug. An automatic salvage proved an unsettled version (1:11) that the evicted replica already held, so `plan_window` stored nothing and `is_salvaged` stayed false. The successor was lost before the serving epoch. The repeated salvage with the confirmed former `in_sync` replica (1:10) treats 1:11 as possibly dropped, and waits for an operator. | fixed; see [the entry](../defects/recovery.md#a-repeated-automatic-salvage-waited-for-an-operator-with-intact-data) |
| 2215007811 | 226b61c | healing | Product bug. A target that a forced recovery had missed returned after a process crash with one failed drive, so it registered without `has_followed_leader`. `get_remaining_proof` treated that as a reboot, and stored `REQUIRED_PROOF_OPERATOR` for the group on its intact, witnessed drive. | [fixed](../defects/metadata.md#a-missed-target-that-returned-with-one-failed-drive-needed-an-operator) |
| 7000112119 | 51a189d | healing | Product limit. A checkpoint page was misread twice during one start, so the drive failed until its next start, and the metadata recovery waited for it. | open, as an unreadable checkpoint sector |
| 7100083198D | 51a189d | continuity | Probably a product bug. A resent NBD write to an unavailable group failed 10.6 s after its first transmission, although the daemon was paused for 5 s of that. The timeout that resends share counted the pause. | [fixed](../defects/front-end.md#a-pause-of-the-daemon-shortened-the-timeout-of-a-resend) |
| 101978D, 112285D, with ten damage and crash faults | ea169a6 | healing | A needless wait since de7602c. The only witnessed replica of three had a damaged map page that the log had replaced, and the merge waited for `confirm-drives`. | [fixed](../defects/recovery.md#a-merge-waited-for-an-operator-because-of-a-map-page-that-was-no-longer-needed) |
| 1551D, 2268D, 5648D, 8040D, without the oracle's exemption for a skipped epoch | 93247a9 | G4 | Mistake of the simulator. The manager had activated an epoch that reached no replica, and both its members were then destroyed, so nothing showed that it had no write. The oracle knew only the epochs on the wire. It now reads the activations from the metadata, and passes 30,000 destructive seeds without the exemption. 8326D, 15313D and 23969D failed alike at bb9ad01, and were not replayed. | exemption removed |
| 6411D, `--faults last_commit_rot` | 0c0bf5b | healing | Mistake of the simulator. A fault damaged the map page under a torn block, whose version hid that from the damage log. The oracle took the replica for complete, and rejected the documented wait after a power loss of the others. | the damage log now reads the previous content, which also relaxes the checks of lost blocks, pending writes and the excluded case for such a block |
| 8400106817D | c003f25 | healing | Product bug. The mirror of an evicted replica was erased, and a suspect block of the successor stopped the automatic salvage. | [fixed](../defects/recovery.md#a-suspect-block-of-the-successor-stopped-an-automatic-salvage) |
| 8600209479, 8600297730 | a2a942d | healing | The same after a power loss of the mirror, which then needed `confirm-drives`. | [fixed](../defects/recovery.md#a-suspect-block-of-the-successor-stopped-an-automatic-salvage) |
| 9000003361D, 9000027707D, 9000036156D, 9000042051D, 9000046991D, 9010033577 | 6107a35 | G4 | Mistake of the simulator. Recovered metadata lacked the group's last epoch, so the salvage proved no block (R5). | oracle fixed, not replayed |
| 9000008145D | 6107a35 | continuity | Mistake of the simulator. A resend failed after a metadata recovery, which counts as another attachment. | oracle fixed, not replayed |
| 9100035274D, 9100050528D, 9100075103D | 80189ac | continuity | Mistake of the simulator. A resend failed while another node's attach was in progress. So did 9010035657 at 6107a35. | oracle fixed; the three pass with it |
| 9100019798D | 80189ac | R8 | Product bug. A returning mirror lost its intact block after a lower resend. | [fixed](../defects/recovery.md#a-damaged-unacknowledged-write-replaced-the-block-of-a-returning-mirror) |
| 9100070082D | 80189ac | G2 | Mistake of the simulator. Its operator confirmed a drive whose last commit was zeroed with its watermark, after both mirrors were destroyed, which is documented to return old data. It had credited the witness of later log damage, which the target had rewritten. | oracle fixed; passes with it |
| 9100113273D | 80189ac | continuity | Mistake of the simulator. Overlapping writes were in flight when a serving epoch marked their block as lost. The oracle expected that only of a merge or salvage. | oracle fixed; passes with it |
| 9400048310 | ea3c42b | G4 | Product bug. A node knew an epoch that no replica had activated when the metadata was lost. One replica was destroyed, so the dispute lasted, and the salvage lost the blocks of the intact one. | [fixed](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch) |
| 9500027620D | ea3c42b | G4 | The same, with a rolled-back replica. | [fixed](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch) |
| 9400085798 | ea3c42b | G4 | Mistake of the simulator. A forced recovery missed the volume, whose intact replica then returned and was kept. The operator did not repeat the refused second recovery with `--allow-missing-targets`, as the refusal advised. | operator fixed; passes with it |
| 9400044240 | ea3c42b | continuity | Mistake of the simulator. The resend of an overwritten write got `EIO` after the manager had granted another node a read-only attachment, whose attach returned 50 ms later. The oracle counted such an attachment only for a shared export. | oracle fixed; passes with it; `AttachOfAnotherNodeCountsAsARead` |
| 9600034408 | ea3c42b | healing | Product bug. An automatic salvage without a handover could not prove a version from before a restart of all replicas. The mirror then returned from a power loss, and needed `confirm-drives`. | [open](../defects/recovery.md#a-group-waited-if-the-mirror-of-an-evicted-replica-crashed-before-the-handover); `KnownIssueOfSkippedHandover` |
| 9500009015D | ea3c42b | healing | Mistake of the simulator. A node lost power with a block lock, and F2 fenced it 7.7 s later, after an outage of the group. The health was `ok` meanwhile, so the service check ran, and an NVMe host reached its timeout of 1 s behind that lock. The run passes if the check waits. | the check now waits for F2; not replayed |
| 9600091263 | ea3c42b | G2 | Limit of the history checker. The history is linearizable: a search with later invocations constructs an order. | [fixed](../defects/tests.md#the-history-check-was-undecided-after-a-long-outage) |
| 10000076431 | b494ea7 | healing | Product bug, as 9400048310, with two intact replicas of three. | [fixed](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch) |
| 10100019226D, 10100024188D | b494ea7 | G4 | Product limit. The metadata was lost before any target stored the promotion of a finished copy, and the mirror was destroyed. 11000201519D, with eleven crash, loss and metadata faults, looks alike. | [fixed](../defects/recovery.md#a-finished-copy-counted-as-incomplete-after-its-promotion-was-lost) |
| 10200093087 | 9d996ef | healing | Product limit. The successor of an evicted replica was full, and stored a write that a read had returned without its data (C6). The mirror was cut off, so the automatic salvage rightly could not prove that block. The mirror returned from a power loss, and needed `confirm-drives` (R9), as in 9600034408. | open; `FullSuccessorTest` shows the unprovable block, and `KnownIssueOfSkippedHandover` the wait |
| 10200014578 | 9d996ef | G4 | A lost mark after a loss of the metadata. Not traced. | passes since the [fix of the unused epoch](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch) |
| 10300030838D | 9d996ef | G4 | As 9400048310, but the intact replica had installed a later proposal, so it no longer showed that the disputed epoch was unused. | [open](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch) |
| 10300024380D | 9d996ef | healing | The mirror of an evicted replica was destroyed before the handover, during a fence and 2 s after a restart of all replicas. The automatic salvage could not prove a block. | [open](../defects/recovery.md#a-group-waited-if-the-mirror-of-an-evicted-replica-crashed-before-the-handover) |
| 10200034017 | 9d996ef | G2 | Mistake of the simulator. Its fault hit a map page instead of one replica's data, so the read returned the acknowledged write where the check expected the previous one. | fault corrected; passes with it |
| 10400202913 | 4765c42 | G4 | As 10100019226D. It also fails at b494ea7. | [fixed](../defects/recovery.md#a-finished-copy-counted-as-incomplete-after-its-promotion-was-lost); passes with the same faults |
| 10500075158D | 4765c42 | G4 | As 10300030838D, with three copies. A node knew epoch 2, the surviving member had installed epoch 3, and the other never returned. It also fails at b494ea7 and 0fde171. | [open](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch) |
| 10500031570D | 4765c42 | G4 | As 10300030838D. The nodes knew epoch 4, whose activation only a replica that was then rolled back had stored. The intact one had installed epoch 5. | [open](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch); other faults occur at 0fde171, so it passes there |
| 10400175494 | 4765c42 | healing | Product limit. The metadata was lost during an automatic salvage that had kept a pending write. The repeated salvage could not prove that block, and the rebooted mirror needed `confirm-drives`. | [open](../defects/recovery.md#a-group-waits-after-a-metadata-recovery-during-its-automatic-salvage); other faults occur at 0fde171, so it passes there |
| 10400190020 | 4765c42 | healing | Product bug. Equal discards of an NBD client with a timeout of 1 s replaced each other's sums of cancelled time, so they got no error while the group could not write. It also fails at b494ea7. | [fixed](../defects/front-end.md#equal-requests-of-a-client-with-a-short-timeout-never-got-their-error); passes with it |
| 10400215388 | 4765c42 | continuity | Product bug. The node was not told that the fence after a metadata recovery had completed, so its shared export still counted another attachment and refused three resends. It also fails at b494ea7. | [open](../defects/manager.md#a-resend-fails-after-the-last-other-attachment-has-ended); `KnownIssueOfSharedExports` |
| 10500070858D | 4765c42 | G7 | Mistake of the simulator. A random reservation key began with 0xb10c and the next key was 0, which gives the six bytes by which the monitor recognizes block data. The manager sent none. It also fails at b494ea7. | monitor fixed in ff3425e5; not replayed |
| 10700013788D | 0fde171 | R8 | Mistake of the simulator. A read had repaired and returned an unacknowledged write, and both its copies were then corrupted. The `syncing` replica had it settled, so the returning mirror rightly dropped its older block. The check reads only the flags of the source. It also fails at b494ea7. | oracle fixed in ff3425e5; not replayed |
| 10600123303 | b494ea7 | continuity | As 10400215388, on an exclusive export with overlapping writes. The managers restarted while it resumed, and the node kept the count that included its previous attachment. It also fails at 4765c42. | [open](../defects/manager.md#a-resend-fails-after-the-last-other-attachment-has-ended) |
| 10700016617D | b494ea7 | continuity | Mistake of the simulator. The node lost power during an attach that the manager had committed, and attached again. The first attachment stayed, so the shared export refused a resend, as documented. The oracle counts an attach that has not returned only for another node. | oracle fixed in ff3425e5; not replayed |
| 10700046304D | b494ea7 | continuity | Mistake of the simulator. A partial write rightly failed: its block was zeroed on the only running replica. Zeroing had also left that drive's image unable to open, so the oracle took the running replica for missing and listed no damaged block (inferred from its code). It also fails at 4765c42. | oracle fixed in ff3425e5; not replayed |
| 10700061293D | 0fde171 | G2 | Product limit. One member of the last epoch was destroyed, the other was rolled back without a witness, and the metadata was lost. A salvage returned the old block of a replica that had missed that epoch. It also fails at b494ea7. | [fixed](../defects/recovery.md#a-salvage-returned-old-data-after-the-last-activation-was-rolled-back) |
| 10600193612 | 0fde171 | E1 | Both members of an epoch were destroyed, and the operator erased the metadata. A second forced recovery issued that epoch number again, for a salvage from an older replica. Both had started from epoch 3, and drew nearly the same random margin. It also fails at b494ea7. | [open](../defects/metadata.md#two-forced-recoveries-issued-the-same-epoch) |
| 10600240955 | 0fde171 | healing | Probably as 10400175494. The metadata was restored during an automatic salvage, and all targets then lost power. The repeated salvage could not prove a block. It also fails at b494ea7. | [open](../defects/recovery.md#a-group-waits-after-a-metadata-recovery-during-its-automatic-salvage) |
| 10700080304D | 0fde171 | healing | Product bug, as 10400190020. Equal discards of an NBD client never returned. It also fails at b494ea7. | [fixed](../defects/front-end.md#equal-requests-of-a-client-with-a-short-timeout-never-got-their-error); passes at 0fde171 with only that fix |
| 10700093917D | 03e0ff7 | healing | Product bug. A leader without a majority accepted the clone of an empty drive, so the original seemed rolled back. It also fails at b494ea7. | [fixed](../defects/metadata.md#the-lost-clone-of-an-empty-drive-made-its-original-seem-rolled-back); passes with it |
| 10700095567D | 03e0ff7 | healing | Product bug. `recover-metadata` is refused because a target that a forced recovery missed has a later epoch of a group without volumes. It passes at b494ea7. | [open](../defects/metadata.md#a-missed-epoch-of-a-group-without-volumes-blocks-a-metadata-recovery); `KnownIssueOfUnusedGroups` |
| 10700104327D | 03e0ff7 | G7 | The same message as 10500070858D. | monitor fixed in ff3425e5; not replayed |
| 20000030337 | e9f080d | G4 | Product bug. The nodes learned the epoch that ended a rebuild, and no replica stored its activation. The source was destroyed, and the metadata was restored. The install on the finished copy did not end the dispute, because the recovered record listed that replica as `syncing`. | [fixed](../defects/metadata.md#a-salvage-lost-a-whole-group-because-a-node-knew-an-unused-epoch); passes with it |
| 21500126086D | 42fa74f | G4 | The cost of b20894f. A rolled-back drive showed the recovery an install without its activation, and was then replaced. Another drive was unreadable. The salvage did not trust the current `syncing` replica. It passes without that rule. | [open](../defects/recovery.md#a-salvage-returned-old-data-after-the-last-activation-was-rolled-back); `KnownIssueOfUnactivatedInstall` |
| 21000161983 | 42fa74f | G4 | Product bug. The only member of an epoch was destroyed, and the metadata was restored. The former replica had received that record, but had restarted since. The nodes knew the epoch, so the salvage lost every block, although that epoch had acknowledged no write. It also fails at e9f080d. | [open](../defects/recovery.md#a-salvage-lost-a-group-because-its-former-replica-had-forgotten-the-last-record); `KnownIssueOfFormerRecord` |
| 21500109200D | 42fa74f | R8 | Mistake of the simulator, as 10700013788D. An unacknowledged write was repaired and settled, and both its copies were then corrupted. The source crashed and lost the settled flag, which the `syncing` replica kept. It also fails at e9f080d. | oracle fixed in ff3425e5; not replayed |
| 21500041797D | 42fa74f | continuity | Product bug, as 10400215388. The node still counted the attachment that a metadata recovery assumes. A new discard contained an unconfirmed one of a lost connection, and was refused. It also fails at e9f080d. | [open](../defects/manager.md#a-resend-fails-after-the-last-other-attachment-has-ended); `KnownIssueOfSharedExports` |
| 21500108303D, 21500146223D, 21500149017D | 42fa74f | continuity | Product limit. An NBD request got the wait of a large one that a planned restart had held, and timed out 5.0, 8.5 and 9.2 s after it was sent. They pass without that rule, and also fail at e9f080d. | [open](../defects/front-end.md#a-request-during-a-planned-restart-took-two-timeouts); since [narrowed](../defects/new-request-inherited-the-wait-of-a-held-write.md) |
| 21000028380, 21000221769 | 42fa74f | healing | Product bug, as 10700095567D, with no damaged drive. The group of a deleted volume moved to one target, which a forced recovery then missed. | [open](../defects/metadata.md#a-missed-epoch-of-a-group-without-volumes-blocks-a-metadata-recovery); `KnownIssueOfUnusedGroups` |
| 21000350412 | 42fa74f | G7 | Mistake of the simulator, as 10500070858D. The reservation key 0xb10c451c44dd916d preceded the key 0. It also fails at e9f080d. | monitor fixed in ff3425e5; not replayed |
| 23000012110 | 7bf05b2 | healing | A target lost power 66 ms after an automatic salvage began, and the group waited for a confirmation. No data was lost. | not traced further |
| 24000105413 | e9fca64 | G7 | The same message as 10500070858D, on an update with reservation keys. It also fails at 7bf05b2. | monitor fixed in ff3425e5; not replayed |
| 24000210973 | e9fca64 | G4 | The only complete copy was destroyed 137 ms after its mirror had rejoined, and the salvage listed a block as lost. It resembles [the window after a rejoin](../defects/operations.md#a-replacement-whose-copy-was-blocked-never-got-back-the-writes-that-its-restart-dropped). It also fails at 7bf05b2. | not traced further |
| 24500069266D | e9fca64 | healing | Mistake of the simulator. A bit flipped in the only copy of a block, but the image showed that only later, probably because the store was moving the block. By the next epoch an undamaged drive was `in_sync`, which ended the inspection. | oracle fixed in 34fd9764; passes with it |
| 24500072254D | e9fca64 | healing | Mistake of the simulator. Two of three voters restarted without a drive, so M2 waits. The oracle also demanded a power loss. | oracle fixed in ff3425e5; passes with it |
| 75077732 | 06ca9771 | G4 | Mistake of the simulator. Both members of an installed epoch were gone, so it may have served. The operator passed `--accept-total-loss` at once, and never saw the refusal that advises the lossless command. | operator fixed in ff3425e5; passes with it |
| 74087883D | 06ca9771 | healing | Mistake of the simulator. A fence made a block unprovable, and the mirror was destroyed before a handover. The wait is right. | oracle fixed in ff3425e5; passes with it |
| 72009094D | 06ca9771 | G7 | Mistake of the simulator, as 10500070858D. | monitor fixed in ff3425e5; passes with it |
| 75008851 | 06ca9771 | G5 | Product bug. An NVMe read that a planned restart had held failed after 10.19 s, because its timeout ended at a 250 ms tick. | the last tick now ends at the timeout; not replayed |
| 72012770D | 06ca9771 | continuity | Product limit, as 21500108303D. A discard that followed the restart by 0.3 s timed out after 8.75 s. | open; since [narrowed](../defects/new-request-inherited-the-wait-of-a-held-write.md) |
| 30000009171, 30000047406, 30000064096, 30000087214, 31000008167D, 31000030538D, 31000033774D, 31000040852D, 31000047739D, 31000062117D, 31000064046D, 31000076488D, 31000087708D, 31000090637D | 34fd9764 | R12 | Product bug. A salvage filed an acknowledged version as dropped by a fence, so no acceptance could return it. The version was unsettled on its source, usually a restored image, and older than the reports from which it was absent. Eight were traced; the others have the same message. | fixed in 43f5d0fe; all pass at 34fd9764 with only that fix; `PreservedVersionsTest.Report*` |

## Batches around the sector log

| Code | Seeds | Failures |
|---|---|---|
| Before direct slots, with the check of block status | 20,000 new, of which 8,000 with `--destroy-data` | None |
| 9321f6d0, with the sector log | 12,000 new, of which 5,000 with `--destroy-data`; and seeds 1 to 32,000 | Two |

- **1261:** the oracle missed the corruption of data whose record was not yet written. The block rightly waited for an operator. Fixed in 109bda0d.
- **6100492:** a former replica rejoined during an acceptance, and repaired an unreadable block with its acknowledged write. The checker expects each block that
  becomes readable to be listed as accepted. That was the checker's mistake. An unlisted block must now have had no lost mark, equal an intact
  copy of its current version from before the command, and pass the history check. The seed passes with that check.

## Batch at 60ac55d6

One of 300,000 new seeds failed. 100,000 of them ran with `--destroy-data`.

- **31071111** (healing): all targets lost power, and the metadata was lost. The simulated operator ran `volume salvage --accept-total-loss`, which filled two small
  drives. The status advised an added target, but the operator added one only if a drive was missing. It now also adds one while its own salvage is
  incomplete and the status names a lack of space, and the seed passes. Why the operator declined `--accept-unproven-groups` was not traced.

A tester who wrote neither change reviewed both. The first draft of the second added a target for any incomplete salvage on small drives, which
could have ended a wait with another cause. The review added the condition on the status.

## Batch at 1102b08e

Two of 200,065 new seeds failed, both among the 67,065 with `--destroy-data`. Neither is fully traced, fixed or compared with release 1.2.0.

- **8200052016** (continuity): a host loses its NBD connection with two writes of one block pending. The first resend succeeds, and the second is refused as a resend
  whose range has changed.
- **8200052474** (continuity): a large NBD write arrives just after a planned restart of the daemon, while a target is cut from all nodes. It fails after 8.7 s,
  which the check does not count as a timeout.

## Failed resends at 6ea2e36a

Three seeds failed `continuity`. Each is a known issue that precedes this commit's changes to resends, by its trace; none was run on an earlier commit.

- **300005006338:** no manager answers after a daemon crash. A write arrives 2.7 s after the start at 30.04 s, and times out 9.75 s after that start.
- **300007013666:** a shared peer's detach is committed at 5.41 s. The write begins at 5.45 s, and its node learns of the detach at 5.49 s, so the record counts the peer.
- **300005011655:** the same on an exclusive export. A reader's detach is committed at 2.44 s, and no notice reaches the node before the write at 2.56 s.

`test_resend_after_peer_detach.py` is the expected failure for the last two.

**300003005500** with `--destroy-data` fails a discard after 7.2 s. Its host queued it behind a large write that a planned restart held, so it inherited that write's longer wait.
The daemon cannot see when a blocked client queued a request. `KnownIssueOfHeldInput` is the expected failure.

## Other failures at 6ea2e36a

Six of 137,024 seeds failed: the four above, and the first two below. The other two are from a development build. None was replayed with its correction.

| Seed | Check | Cause | State |
|---|---|---|---|
| 300005008809 | healing | Product bug. An attachment refused its intact group after a metadata recovery. | [open](../defects/attachment-refused-a-group-after-an-unused-epoch.md) |
| 300002011420 | L9 | Product bug. The status showed the end of a target's exclusion, and a volume creation still lacked that target. | [fixed](../defects/status-showed-a-target-before-placement-used-it.md) |
| 224000300725 | healing | Product bug. A drive that had returned from a hang was excluded at once. | [fixed](../defects/returned-drive-was-excluded-for-an-old-request.md) |
| 224000301252 | continuity | Mistake of the oracle. The fences of two peers were incomplete, because groups were unavailable, so a resend was refused as documented. | An attachment counts until its fence is complete. |

## Batch at 75362f8a

Six of 204,000 new seeds failed: 17,000 from each of 310000000000 + n × 1,000,000, for n from 0 to 11. 68,000 ran with `--destroy-data`, marked D.
No trace has a violation of another check. The four runs that failed `continuity` or L9 ended before the final reads.

| Seed | Check | Cause | State |
|---|---|---|---|
| 310000005601D, 310006007328D | healing | Product bug. Reports about a target's previous address excluded it just after a salvage. The acceptance of lost blocks rightly refused to run without that replica. It succeeds once the exclusion has ended. The simulated operator does not repeat the command, as its error advises. | [fixed](../defects/reports-of-a-previous-address-excluded-a-target.md) |
| 310006008752D | continuity | Known issue. A host that reconnects every second gave up equal discards at 2.40 s, after about 1 s. A new one at 2.90 s inherited that time, and timed out after 9.5 s of an outage. Six later discards also failed early, 0.5 s after a reconnect. | [open](../defects/front-end.md#equal-requests-of-a-client-with-a-short-timeout-never-got-their-error); `KnownIssueOfEqualRequests` |
| 310007016298 | continuity | Known issue, as 300003005500. The host queued a write behind a large one that a planned restart had held since 10.34 s. It inherited that wait, and timed out at 20.11 s, 9.2 s after it was sent, during an outage. | [open](../defects/new-request-inherited-the-wait-of-a-held-write.md); `KnownIssueOfHeldInput` |
| 310008012737 | L9 | Mistake of the simulator. A volume creation was rightly refused at 50.03 s, during the quarantine of a target that had failed repeatedly. The quarantine ended at 50.05 s. | not fixed |
| 310011015216 | L9 | The same. The creation was sent at 40.63 s, and a drive's probation ended at 40.65 s. | not fixed |

The last two have the message of 300002011420, but not its cause: the status never showed the target as usable before the refusal.
`Cluster::create_volume` reads the status only after a refusal, and takes a pool that is usable by then as proof that the refusal was wrong.
It should wait for a usable pool first, and then create the volume once. That is the sequence in which 300002011420 fails.

## The final code of 1.3.0

Neither seed shows wrong data, and neither is traced. Each search stopped at its first failure.

| Seed | Check | Message |
|---|---|---|
| 320000036445 | healing | A salvage waits because a drive is full. That resembles the known issue of salvages without space. |
| 321000015137D | healing | The manager waits for restarted voters, beside a drive that is down. |

## The scheduler, the link window and the cuts

At f920a713, 1 of 24,049 new seeds failed.

| Seed | Check | Cause | State |
|---|---|---|---|
| 100700009600 | healing | Mistake of the simulator. The final fault `reverted_write` filled a file system at 78.34 s, and the last snapshot was rightly refused at 78.50 s, because a drive was 90% full. `may_lack_space()` knows only the fault `full_drive`. | not fixed |

At 62e9893f, 3 of 20,000 further seeds failed. None shows wrong data.

| Seed | Check | Cause | State |
|---|---|---|---|
| 100900010801 | healing | As 100700009600: a file system was filled 0.3 s before the refusal. | not fixed |
| 100900012723 | healing | The same refusal. Its trace was not read back to the fault. | not fixed |
| 100900012420 | healing | The manager waits for restarted voters, and the oracle does not accept that wait. One target lost power and a drive, a drive of another was cloned to the third, and all restarted. It resembles 321000015137D. | not traced further |
