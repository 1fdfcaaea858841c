# Defects: rejoin, repair and salvage

## A fence and a deletion relied on the attachment list of a backup

### Symptom

A tester, which is a model, found it. The manager started on a backup that lacked an attachment, while that volume's targets were
cut off. `node fence` succeeded although the node kept writing, and `volume delete` destroyed the attached volume.

### Cause

An attach needs no vote, so a majority of the targets does not prove the list complete. Only the replicas of the volume do.

### Fix

`volume delete` and a restriction of the allowed nodes wait until all replicas of the volume have registered in this term. `node
fence` revokes at once, and then waits likewise for each volume that the node may attach. A change of the allowed nodes now needs
a vote, because the fence relies on that list.

### Rejected

Waiting until the groups serve, as a writable attach does. A merge that lacks space needs a deletion before it can serve.

### Test

`tests/unit/manager/restored_metadata_test.cpp`.

### Cost

After a leader change these commands fail while a group of such a volume has lost all its replicas, until they return or it is
salvaged. `--allow-nodes` needs a majority of the targets. A second tester (a model) found that `node fence` outlasted the command
line's timeout, which hid the cause. It now fails after 20 s, and names the volume.

## Compare-and-write matched content that reads no longer returned

### Symptom

A tester, which is a model, found it. After `--accept-torn-blocks`, an exclusive attachment read a block's previous
content, but a compare-and-write matched the dropped one. The tester suspected it from the code, and the test confirmed
it.

### Cause

The cache of the last partial writes outlasted the rollback.

### Fix

An entry is valid only until its group's next salvage or acceptance.

### Test

`CompareAndWriteSeesTheContentOfAnAcceptedTornBlock` in `tests/unit/client/rollback_test.cpp`.

### Cost

None.

### A write that crosses the acceptance

A second tester showed that the fix missed a node that learns of the acceptance during the write. Such a write now reads its block
again, and fails with "data loss" if its base is gone. That costs a copy of 4 KiB per exclusive partial write.
`CompareAndWriteThatLearnsOfTheAcceptanceDoesNotMatchTheDroppedContent` shows it.

## A confirmed replica served without the write of a syncing one

- **Found by:** The simulator's coverage search, with seed 91612 (`--faults last_commit_rot --destroy-data`) at 6704c118.
- **Symptom:** The last commits and the watermark of the only `in_sync` replica were zeroed in a power loss. After `confirm-drives`, an
  acknowledged write was lost, although the `syncing` replica had it and was reachable.
- **Cause:** A `syncing` replica with a damaged map was no source of a merge, so the confirmed one served alone.
- **Fix:** Unless a member has a witness, the merge reads it like a rolled-back member. It proves nothing, and supplies what it has
  received since it joined. It leaves the merge if it reports its damage again, as an earlier release does.
- **Tests:** `ConfirmedReplicaMergesOnceWithADamagedSyncingOne` and `SyncingSourceWithADamagedMapSuppliesItsWritesToAMerge`. The seed passes
  with the fix applied to 6704c118.
- **Cost:** One more merge in that case.

## A group waited if the mirror of an evicted replica crashed before the handover

- **Found by:** The simulator, and a tester, which is a model, on real processes.
- **Symptom:** The group stayed unavailable, although the evicted replica and its successor ran and together had every write.
- **Cause:** The automatic salvage could not prove the evicted replica's unsettled blocks until the successor had copied them.
- **Fix:** By R11 it can keep them if no fence has followed the eviction, so it then starts without the handover. The metadata records the
  eviction, so a new leader does the same. It still waits after such a fence, and if the manager knows that the successor has held the
  group before, because that one may have a damaged map.
- **Tests:** `test_group_serves_from_the_evicted_replica_and_its_successor` and
  `test_group_serves_from_the_evicted_replica_after_a_leader_change`. `test_group_serves_from_the_evicted_replica_after_a_fence` is
  expected to fail, as is `KnownIssueOfThreeCopyHandover` for a successor that has held the group; no fix for them was tried.
- **Cost:** If that salvage cannot prove a block, the returning mirror needs a witness or `cluster confirm-drives`. Seed 9600034408 at b494ea7d
  shows it (`KnownIssueOfSkippedHandover`): the evicted replica had an unsettled version from before a restart of all replicas, which counts as a fence.
  Skipping the handover only after the evicted replica has listed its versions would avoid that. It was rejected, because a truncated or late list
  would then stop groups that now serve.

## A merge waited for an operator because of a map page that was no longer needed

**Found by** the simulator, in about one of 10,000 seeds with only damage and crash faults.

**Symptom.** One mirror rebooted, and the other crashed with a damaged map page. It had its witness and every block, but the group waited for
`confirm-drives`.

**Cause.** The log had replaced the page's only block. The store still reported the damage when a checkpoint read the page, and a replica
with a damaged map [proves no mirror](recovery.md#a-replica-with-a-damaged-map-page-took-old-data-from-a-restored-mirror).

**Fix.** The store reports a damaged page only if it makes a block suspect.

**Rejected.** A later search for suspect blocks. A merge with a restored mirror replaces them with old data, so their absence proves nothing.

**Test.** `tests/unit/store/replaced_page_test.cpp`.

**Cost.** None.

## A damaged, unacknowledged write replaced the block of a returning mirror

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A write reached one replica, and its node and the mirror crashed. One bit of that write flipped. The mirror returned
  with the acknowledged block, and its rejoin replaced that with the damaged version.
- **Cause:** Only an `in_sync` replica could disprove a write, because an epoch without the mirror may have acknowledged or read it.
  A replica that served alone also settled the write after a second.
- **Fix:** An epoch with one replica settles nothing. Each replica remembers which unsettled versions of earlier epochs its replies
  have depended on. If none did, a mirror with a witness keeps its block, stays in the group, and the holder drops the write (R4).
  Otherwise the mirror lists the version as torn, which keeps its block for `confirm-drives --accept-torn-blocks`. That is so after a
  read of the write, a restart of the holder or a reboot of the mirror, and if the holder runs an earlier release.
- **Wrong guesses:** The mirror's `complete_through_epoch` does not bound the reads, because it grows over epochs with one replica.
  The first version also lost a block whose last write on the mirror was an unsettled discard, which the simulator found.
  A tester then showed that it needed the original holder, whose restart after a rebuild leaves only copies of the version.
- **Later fixes:** A second rejoin dropped the content under the torn block. It now retains that content, and lists the version as torn
  again before it restores it. The [limit of 256 retained blocks](recovery.md#a-restart-of-the-mirror-of-a-full-drive-left-blocks-torn) is now 65,536.
  The simulator's seed 9100019798 (`--destroy-data`) lost a block that a lower resend had reached after the rejoin. It is now listed as torn.
- **Not covered:** Retained blocks are in memory, so a crash of the mirror during its rejoin loses those that were unsettled or torn there.
- **Tests:** `test_damaged_half_write_*`, `MissedWriteTest`, and the simulator's fault `half_write_outage` with its rejoin check.
- **Cost:** One test of each run in a read reply, up to 1,024 ranges in memory for each replica, and three optional fields.

## A replica with a damaged map page took old data from a restored mirror

### Symptom

The simulator found it, and its injector was then changed to avoid the case. A tester, which is a model, showed it on real
processes: an acknowledged block read as its previous content, with no command.

### Cause

A merge of all members needed no proof, because any intact one supplies what the others lost. One with a damaged map page does
not.

### Fix

Such a member does not count towards that merge, so the others need a witness or a confirmation. A target that finds the damage
during a merge with an unproven member stops and reports it, before that member can complete.

The injector's exclusion is gone, and a damaged map no longer counts towards the excluded case. The new fault
`map_rot_and_rollback` fails 2 of 3,000 seeds without the fix. The existing faults failed none of 10,000.

### Rejected

Waiting only if the damaged member has a witness. No power loss explains the damage without one either.

### Test

`test_replica_with_a_damaged_map_page_takes_no_data_from_an_unproven_mirror`. `NewLeaderRestartsAMergeWithADamagedReplica` now
expects the wait, and confirms the drives before its other checks.

### Cost

A damaged map page together with a power loss of all mirrors needs `cluster confirm-drives`.

## A damaged map page destroyed the intact blocks of another replica

- **Found by:** A tester, which is a model, on real processes. The manual listed the case with a stopped mirror as a limit.
- **Symptom:** Each mirror had one damaged page, for different blocks. The rejoin of the first found the page of the second,
  whose 80 blocks then became lost on both.
- **Cause:** The only `in_sync` replica marked its suspect blocks as lost without asking another drive. A mark orders above
  every older version, so it replaced their copies too.
- **Fix:** Rule R10. The record tells that replica to keep its suspect blocks, because it may find the damage before the
  manager knows of it. An automatic salvage then restores only those blocks. What remains suspect is marked as before, so
  the same page on both mirrors needs no operator.
- **First attempt:** It still lost the page if the rejoining mirror found its own damage as a `syncing` replica, because a
  damaged replica got no credit for the writes that it had received. The store refuses every write to a damaged page until
  the rejoin, so that credit is sound.
- **Test:** `tests/cluster/test_map_repair.py`. The simulator reaches the repair (`manager_map_repair`) and checks its data,
  but its oracle still allows these blocks to be lost. Seed 312589 with focused faults showed that its G3 check took every
  source of a salvage for a complete replica; the check now uses the states of the epoch before.
- **Cost:** One optional field. With a former replica absent, one bad page stops its group until that target returns or an
  operator gives it up. An older target still marks the blocks at once, and so do several `in_sync` replicas that have all
  lost the same page.

## A drive that failed every data read stayed in_sync

### Symptom

A tester, which is a model, made all reads beyond a drive's first MiB fail. The health stayed `ok`, and the later loss of
the mirror lost the volume. The fix for [unreadable areas](store.md#an-unreadable-area-failed-the-last-copy-of-a-whole-drive) had introduced this.

### Cause

A drive failed only if its superblocks were unreadable. Otherwise the scrub repaired it in place for ever.

### Fix

After a failed read the store also probes 8 blocks across its used space, and fails if 7 are unreadable. A smaller fault
must not fail the drive, which may hold a last copy. So a drive whose second urgent scrub pass finds many new failures
reports an error while it keeps serving, and the manager moves its replicas away. A move, unlike an eviction, keeps both
copies `in_sync` until the new one is complete.

### Tests

`TransientFaultTest.ReadErrorsInAllZonesFailTheDriveAndDamageNothing` and
`test_replicas_leave_a_drive_whose_repairs_do_not_last`.

### Cost and limits

At least two more reads for each unreadable block. The readable rest of a drive that fails the probes is not copied.

## An outdated map page returned after the record had dropped its merge

- **Found by:** A model, by reading the code. Unit tests of the manager and the target showed one half each; it was not run on real processes.
- **Symptom:** A replica from an image merges with a damaged map page and without a witness. If 32 further merge sources follow before it marks the
  blocks of that page as lost, and the fault then ends, the page returns old data. That takes at least 16 restarts that each interrupt a merge.
- **Cause:** Only that merge's entry in `recent_merge_sources` [forbade the page](recovery.md#an-outdated-map-page-restored-lost-blocks-with-old-data). The later entries have a witness.
- **Fix:** When the record drops such an entry, it lists the drive in `outdated_page_drive_checksums`. The drive stays there until an epoch is
  planned after one that it has served `in_sync` without suspect blocks, or until its replica is deleted.
- **Tests:** `DroppedMergeSourceTest.RecordListsTheDriveUntilItHasServedWithoutDamage` and `SkippedPageTest.PageStaysLostAfterTheRecordHasDroppedItsMerge`.
- **Cost:** One optional field. While a drive is listed, transient faults of its pages are final. A manager of an earlier release drops the list.

## The scrub found more damage than it repaired

### Symptom

A tester, which is a model, showed it on real processes. A pass found 12,288 corrupt blocks and repaired about 4,200.

### Cause

The queue of repairs drops what exceeds 4,096 blocks, and an epoch change drops all of it. Nothing queued those blocks
again before the next pass.

### Fix

A pass after mass corruption waits for each repair. Every 5 s, blocks that are still marked as damaged are queued again.

### Tests

`RecoveryTest.RepairThatAnEpochChangeDropsIsRepeated`, and `test_drive_with_mass_corruption_is_reported_and_restored`.

### Cost and limits

Up to 4,096 map lookups every 5 s while a drive has damaged blocks.

## A fence never completed between cut mirrors of which one was full

**Found by** a tester, which is a model. A full drive had refused a write that its mirror held, and the two targets were cut from each other.
`volume fence` had not returned after 40 s.

**Cause.** The node that [repairs for such replicas](recovery.md#a-fence-never-completed-while-two-mirrors-were-cut-from-each-other) dropped its "no space" result, and the replica waited for a settle.

**Fix.** The node sends each replica a probe with a flag, and the replica then reports "no space", as after its own repair.

**Test.** `test_fence_completes_between_cut_mirrors_of_which_one_is_full`.

**Cost.** One request flag. Such a fence takes about 10 s, and reads of the refused blocks fail until the link returns.

## A fence never completed while two mirrors were cut from each other

**Found by** two testers (models), on real processes.

**Symptom.** With three copies on three targets, or three targets in two racks, `volume fence` and a new writer's attach waited for as
long as one link between two targets was down.

**Cause.** The planner tried to remove only the later replica of the pair, and only if a replacement existed in another rack.

**Fix.** Either end may leave. With three complete copies no replacement is needed, and with two it may share a rack. Doing only that
would have widened the loss in [isolated-target-only-copy.md](recovery.md#a-target-that-was-cut-from-its-peers-became-the-only-copy), so both are one rule.

**Test.** `test_fence_completes_on_three_targets_with_a_failed_link`.

**Cost.** A three-copy group without a spare target has two copies during the cut.

### With two targets

Nothing shows which end is faulty, so both stay, and only a node reaches both.

**Fix.** The manager delegates the repair to a node. Each replica admits that node as an agent, for one volume, one epoch and 10 s, and lists
its unsettled ranges. The node runs the agent's repair code. Its result is not used: a replica reports when the versions that it had
unsettled are settled or replaced. The fence commands start a node of their own, because the fenced one is often the only one.

**Rejected.** An epoch with one replica, which stops all writes of the group until the link returns. An unrepaired fence, which breaks G3.
A relay through the manager, which breaks G7. Waiting for a range without any unsettled block, which a busy shared writer prevents.

**Tests.** `test_fence_completes_on_two_targets_with_a_failed_link` and `test_new_writer_repairs_a_half_write_between_two_cut_targets`.

**Cost.** The first fence waits about 5 s for the detection of the cut. It still waits for the link if no node reaches both ends, if a
target or all nodes run an earlier release, or if an unsettled block has no intact copy or no space.

The manager first asked one node per second, so a tester, which is a model, noted that many nodes without a path would delay the fence. It now
asks a quarter of them each second (`RepairDelegationTest`).

## A format or removal accepted the last intact copy of a block

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A rebuild met a corrupt block, and the status asked for the crashed target. `drive format --force` and
  `target remove` accepted its drive.
- **Cause:** Both looked only at the health, which is `ok` with an unreadable block.
- **Fix:** The [shared rule](operations.md#a-drain-was-reported-before-the-data-had-its-copies) includes the former replicas that R8 keeps. A drain of such
  an absent drive fails with that reason, because no copy can end it.
- **Test:** `tests/cluster/test_needed_drives.py::test_drive_with_the_last_intact_copy_of_a_block_is_kept`.
- **Cost:** Such a drive needs `--assume-lost` if it is really dead. While the cluster is unavailable, `--force` refuses
  even a drive of the cluster that the metadata does not list.

## A salvage lost a group because its former replica had forgotten the last record

- **Found by:** The simulator, in seed 21000161983 at 42fa74f8. It also fails at e9f080d. The loss is [fixed](../checks/losses-of-1.1.0.md): a node's epoch now counts only against a rebooted replica.
- **Symptom:** One replica stopped as planned, and its mirror served alone and was destroyed. The metadata was restored from a backup, and the former replica restarted again.
  After a forced recovery, the status said that a node had seen a later epoch. The salvage marked every block as lost, although the former replica had every acknowledged write.
- **Cause:** A former replica keeps the records of later epochs only in memory, and a node reports only the number of its epoch. Nothing showed that this epoch had one
  member, and therefore no acknowledged write (R5).
- **Attempt:** The former replica stored each later record. The unit test and 14,810 seeds passed. So did the failing seed, but with other faults. The change was not kept: it adds
  a commit for each group and epoch on drives that were evicted as slow or full. By its code, that commit also delays the replica's deletion until a full drive has space.
  It does not help a replica that never receives the record.
- **Fix:** [Only the record of an epoch with one replica is stored](former-replica-forgot-the-last-record.md).

## A full file system failed a drive that was a sparse copy

**Found by** a model, when an experiment made a test copy a drive file after its first checkpoint. A write to a slot got `ENOSPC`, and the drive failed.

**Cause.** A start allocated only free zones again. A sparse copy also has holes in the unwritten parts of the zones in use.

**Fix.** After a start, the store allocates the zones of the log tail and the partly filled slot zones in the background. A write to any other hole
[waits for space](store.md#a-full-btrfs-failed-the-drives).

**Test.** `SparseCopy.FullFileSystemDoesNotFailTheDrive`. **Cost.** One `fallocate` for each such zone and start.

## After a large salvage, intact blocks were counted and listed as lost

**Found by** a tester, which is a model.

**Symptom.** Two of the eight groups of a 1 TiB volume lost both copies, which is 256 GiB. The salvage reported 1,935 GiB. `volume verify` listed 1,023 GiB, and the status
advised to discard that list.

**Cause.** A group has one range in every stripe, so the limit of 65,536 ranges is reached at 8 GiB. One range then covered the rest, with the blocks of all other groups.
The manager added up those overlapping ranges, and the verifier used the same list.

**Fix.** The verifier keeps ranges of segments, and merges them into byte ranges while it prints, so its list is exact and has no limit. A target marks a covering range and
counts its lost bytes, and the manager adds up those. For a target of an earlier release, the manager marks the last range of each volume in a full list, and says "at least".

The salvage's reply keeps the marked ranges. Without them, a program that restores the listed ranges would silently leave lost blocks. An exact list does not fit into a reply.

**Test.** `tests/cluster/test_large_salvage_report.py`, `LostRangeListTest` and `LostBlockSetTest`.

**Cost.** `volume verify` prints 2 million ranges in that case. `LostRange` has two new optional fields. The `volume verify` and the manager of an earlier release still give the old answers.

## An interrupted copy omitted a torn block's previous content

### Symptom

The simulator found one variant, and a model found the others by reading. `--accept-torn-blocks` then marked the block as lost.

### Cause

Where a copy must store the torn version first, an epoch change or a crash could come before the previous content. The
digests were then equal, so the resumed copy skipped the block.

### Fix

Every copy and merge ends by fetching the previous content of each torn block whose own is suspect. The order of the two
writes is unchanged, because reversing it once rolled back acknowledged writes.

### Tests

`DamagedBlocksTest.InterruptedCopyFetchesThePreviousContentOfAWriteTornAfterItsJoin`.

### Cost and limits

One local read for each torn block at the end of a copy.

## A target that was cut from its peers became the only copy

**Found by** a tester (a model), on real processes.

**Symptom.** One target lost its links to the other targets, but still reached the manager and the nodes. Groups that listed it first
lost their healthy mirror. When it died, a salvage marked whole groups as lost.

**Cause.** An agent's report names a pair, not a faulty end. The planner always removed the later replica of the pair. Each replacement
was then exchanged as soon as it was blocked too, so no drive had all writes since the mirror left. The probes that should have excluded
the isolated target could choose it as a prober.

**Fix.**
- One of the last two complete copies leaves only if current probes pass, in both directions, between the other and the replacement.
- The removed mirror gets a handover (R9).
- A replacement that has all writes since a former replica left stays when it is cut from the source. Another one copies.
- The target with most failed peers is the first suspect, so it is probed and is no prober.

**Rejected.** Never removing a mirror before its replacement is complete needs no evidence at all, with fences completing unrepaired
meanwhile, as on a full drive. But a fenced write is then on one copy only when the fence is reported. The simulator's G3 check forbids
that, and read-only attachments could not read such blocks for the whole copy. Evidence from any third target is too weak: in a cut
between racks, both ends have neighbours, and the replacement is preferably on the other side.

**Missed at first.** A second tester (a model) found two variants. The first replacement stayed only while the former mirror ran, so after
that mirror's crash seven were exchanged in a minute, more than a salvage can read. And with both mirrors isolated, the eviction removed
one without any probe. An eviction or exclusion now waits for the same evidence, unless nodes report the target too.

**Tests.** `test_loss_of_target_that_is_cut_from_its_peers_loses_nothing`, and `PartialCutTest`. The simulator's oracle accepts any loss
that the damage explains, so it does not find a needless single copy.

**Cost.** About 1 MB/s for each of up to 16 probes of an end, while a group still has both ends. Targets of release 1.0.0 do not probe,
so their fences wait during such a cut.

## The status omitted lost blocks, or listed overwritten ones

### Symptom

A tester, which is a model, showed it on real processes. Blocks that a salvage lost were never listed. Those of a
damaged map page were listed until their target restarted, overwritten or not.

### Cause

The problem came from a counter in the target's memory.

### Fix

The store remembers which segments may have lost marks. The target counts the marks in those that changed, and reports
them for each group.

### Tests

`test_lost_blocks_are_listed_through_restarts_until_they_are_overwritten`.

### Cost and limits

A checkpoint record and an optional report field. Marks from an earlier release are listed once a read, the scrub or
`volume verify` has met them.

## A finished copy counted as incomplete after its promotion was lost

- **Found by:** The simulator, in seeds 10100019226 and 10100024188 (`--destroy-data`) at b494ea7d. It was not run on real processes.
- **Symptom:** The manager activated the epoch that promoted a replica, and the metadata was lost before any target stored that. The mirror was then
  destroyed. The salvage marked blocks as lost, although the remaining replica was complete.
- **Cause:** Only the metadata recorded a finished copy. The drive's last active record listed it as `syncing`, so R5 proved only the blocks that it had
  received since it joined.
- **Fix:** The install that promotes a finished copy stores `finished_copy_epoch`, and the next install clears it. A recovery whose newest record has
  that epoch marks the copy as complete, as the lost metadata had. The replica still needs its own proof (E6), and M5 still decides about later epochs.
- **Tests:** `LostPromotionTest` and `RecoveryTest.InstallThatPromotesAFinishedCopyIsReportedUntilTheNextInstall`. The model does not cover it.
- **Cost:** One optional field in the replica's record. A copy whose promotion was never installed still counts as incomplete.

## The 18th map repair during one rejoin lost its blocks

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The last complete copy lost one map page after another while its mirror rejoined. From about the 18th page on,
  the blocks became lost although the mirror had them.
- **Cause:** Each repair ends with a rejoin of the mirror, which closes one interval of received epochs. The manager kept 16 intervals,
  and dropping the oldest broke the chain from the mirror's last complete epoch.
- **Fix:** At that limit it joins two adjacent intervals of one incarnation. A plain join is unsound: a resent write may have replaced a
  block that the rejoin between them had made suspect. The interval therefore keeps its first end too, and the salvage distrusts an
  unsettled version that was applied after the first end and created up to the last. Earlier releases see only the first interval.
- **Tests:** `test_rejoining_mirror_restores_the_pages_of_many_successive_repairs` and
  `SalvageHistoryTest.JoinedIntervalsProveNoBlockThatARejoinBetweenThemHasHidden`.
- **Cost:** One optional field.

## A map repair on a target of an earlier release waited for a salvage

- **Found by:** A tester, which is a model, on real processes. The introduction of the map repair caused it.
- **Symptom:** Under an upgraded manager, a group on older targets stayed unavailable after both mirrors had lost the same map page.
- **Cause:** The older target runs the repair as an ordinary automatic salvage, which stops at the first block that it cannot prove.
- **Fix:** When it reports that, the manager continues with the same sources in a salvage that may mark blocks as lost. The report
  now also wakes the group. Skipping the repair on such targets would instead lose every page that a mirror can restore.
- **Test:** `test_group_on_targets_of_an_earlier_release_serves_beside_a_lost_page`.
- **Cost:** On such a target the result is that of `volume salvage`, which also marks the group's other unreadable blocks as lost.

## A drive without its content stayed `up` with no problem

### Symptom

A tester, which is a model, showed it on real processes. After a truncation only the blocks that clients read were
restored. The loss of another target then failed reads.

### Cause

Checksum failures were only counted.

### Fix

After 16 in one pass the status lists `drive_corrupted`, and the scrub restarts without pauses and waits for each
repair. Failing the drive was rejected, because it may hold the last copy of its other blocks.

### Tests

`test_drive_with_mass_corruption_is_reported_and_restored`.

### Cost and limits

At least two passes at the rate of the throttle, and an optional report field. The health stays `ok` meanwhile, because
it counts replicas and not blocks.

## New blocks took the space of damaged map pages

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two equal drives were full, and a client kept writing new blocks. After 30 map pages of one drive were corrupted, two groups kept one complete copy,
and the status listed `rebuild_without_space`.

**Cause**, shown in the store alone. The blocks of a damaged page stop counting as used, and writes that the full mirror refuses take that capacity. The copy then has only the repair reserve.

**Not fixed.** A reservation would have to [survive restarts](../decisions/full-drive-merges.md), which needs a new stored record.

**Test.** `KnownIssueOfStoreSpace.NewBlocksLeaveTheSpaceOfALostPageToItsCopy`.

## A recovered site deleted a newer replica whose mirror was restored

**Found by** a tester, which is a model, on real processes. A target was replaced after the drive images were taken. The images were restored,
and the metadata recovered from them. When the replacement returned, the leader deleted its replica, the last copy of an acknowledged write.

**Cause.** An epoch within the recovery's margin counted as harmless if it named a current replica, or only one replica. That holds if the
reporting drives are current, because they would know any epoch in which they took a write. A restored drive does not know it.

**Fix.** The gap stores the highest epoch that a reporting drive had installed. An epoch is activated only
after all its replicas have installed it, so a higher one with a reporting replica proves a restore. [Any other higher one](metadata.md#a-forced-recovery-on-restored-drives-deleted-the-missed-replica)
counts as one too. The manager then refuses to lead, and a recovery names the drives.

**Tests.** `RecoveredSiteTest`.

**Cost.** About 8 bytes in each group record for each recovery. Earlier releases [list no margin](metadata.md#a-newer-replica-was-deleted-after-a-recovery-by-an-earlier-release).

## A recovery preferred restored data to that of the newer targets

**Found by** a model that checked [the argument about restores](../decisions/indistinguishable-restores.md), on real processes. A site was restored with its
metadata, and started without two newer targets. When they returned, `recover-metadata` succeeded and chose the old data.

**Cause.** After a reboot of all targets, each group skips at least 64 epochs (M2), so the restored record had the higher epoch.

**Fix.** The group record lists its last 32 such gaps. A recovery is refused, and names the drives, if another record has continued into or
past a gap without listing it.

**Rejected.** A branch (M5) for each gap: eight power losses would displace the branches of salvages, and the leader would take the newer
drives for given up.

**Test.** `test_recovery_does_not_replace_the_data_of_the_newer_targets`.

**Cost.** About 10 bytes in a group record for each reboot of all targets.

**A tester's finds.** The first version kept four gaps, and could attribute the later writes to the wrong side if both had a gap. It also
omitted the margin of a metadata recovery, so the leader of a recovered site deleted the newer replicas. An epoch within that margin now proves
the metadata stale if it has none of the current replicas (`test_recovered_site_does_not_replace_the_data_of_the_newer_targets`).

**Later finds.** [A gap is dropped](metadata.md#after-32-reboots-a-restored-site-replaced-the-data-of-its-newer-targets) after 32 further reboots, and the margin's rule
[trusted a restored mirror](recovery.md#a-recovered-site-deleted-a-newer-replica-whose-mirror-was-restored).

## An outdated map page restored lost blocks with old data

**Found by** a tester, which is a model. After a power loss one mirror returned from an image, and the pages of both were unreadable for a while. After
`confirm-drives` and the end of the faults, half of the blocks had their older content. The [restoration of lost blocks](recovery.md#one-bad-read-of-a-map-page-freed-live-blocks) had introduced this.
A restored replica that merged only with its replacement did the same without any command, through its marks or through a map repair.

**Cause.** A merge cannot bring the blocks of a lost page up to date if no mirror has them. The replica trusted its page if the merge had any proof, also a
confirmation, or if it was the only copy.

**Fix.** No page returns after a merge that its drive completed with damage and without a witness. The group record shows that, also after a restart. The same
rule now guards the earlier reread of a page, before its blocks are marked. An automatic salvage makes the marks that it keeps final, because it cannot prove
that no write has replaced them.

A second tester found that a crash after the merge still revived the page, whose loss was only in memory. A merge with a damaged map now ends with a
checkpoint (`SkippedPageTest.CrashDoesNotReviveAPageThatAMergeHasSkipped`).

**Test.** `test_pages_of_a_drive_from_an_image_restore_no_block` and `LostPageTest.AutomaticSalvageMakesItsUnprovenMarksFinal`. Only the tester's scripts cover the merge with a replacement.

**Cost.** Until the record has dropped that merge, later transient faults of that replica's pages are final too.

## A discard of lost blocks failed with "data loss"

- **Found by:** A model, while it looked for the cause of simulator seed 103293, which no longer replays. It then showed the case on real processes.
- **Symptom:** A damaged map page had lost some blocks. Much later, an exclusive attachment from before the loss sent a discard and an overlapping write.
  The discard failed.
- **Cause:** A lost block refuses earlier tokens. The attachment renewed its token only after an operator's salvage, and not after a map repair or a merge.
  A refused write cannot take a new version once an overlapping one has a higher version (C2).
- **Fix:** An exclusive attachment takes a new token in each epoch.
- **Test:** `tests/cluster/test_lost_block_overwrites.py`. The simulator's final bursts no longer excuse a failed whole-block write on a lost block.
- **Cost:** One more round trip for the first write to a group after each change of its epoch.
- **Unknown:** Whether that seed had this cause. 10,000 seeds with its faults passed before the fix.

## A few corrupt blocks failed the overwrites of a full drive

**Found by** a tester, which is a model, on real processes.

**Symptom.** 22 corrupt blocks in 22 log zones of one full mirror gave bursts of "no space". With both copies corrupt the errors lasted, and the overwrites of
those blocks failed too.

**Cause.** A full drive [retains the zone](store.md#scattered-corrupt-blocks-made-overwrites-fail-for-lack-of-space) of each block that evacuation cannot copy. The repairs that free those zones began up to 5 s later,
and no write waited for them. An overwrite may use the reserve of those repairs, but it looked up its block only on a drive without any free capacity.

**Fix.** A write that finds no space beside retained zones waits for up to 2 s, and the damaged blocks are reported within 200 ms.
A wait that frees no zone is not repeated. At first each new damage started one, which delayed the reads of a drive with mass corruption.
A write of one block is looked up whenever a zone is retained.

**Wrong guess.** The wait alone still failed in 4 of 24 runs. The scrub's read spans the rest of a segment, and queued behind the waiting write, with the repairs behind it.
The scrub now pauses during the wait. Letting the write leave the store's order was rejected, because a fence relies on that order.

**Tests.** `FullDriveCorruptionTest`. The tester's script passed 32 of 32 runs with one corrupt mirror, and 12 of 12 with 40 concurrent writes.

**Cost.** Such a write takes up to 2 s longer, also if it then fails.

**Open.** Blocks without an intact copy keep their zones (`KnownIssueOfFullDrives`). A repair that overlaps a waiting write cannot start before that write ends.

## A page that was damaged during a map repair was marked as lost

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A second map page of the last copy was damaged after the repair had passed it. Its blocks became lost, although the
  running former replica had them.
- **Cause:** The repair left its unprovable blocks suspect, and the next activation marked all suspect blocks, also those that it found itself.
- **Fix:** The repair marks the blocks that it cannot prove. The next epoch keeps suspect blocks again, so new damage starts another repair.
- **Test:** `test_page_that_is_damaged_during_a_repair_gets_another_repair`.
- **Cost:** None.

## A map page that all mirrors had lost was not restored from a former replica

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** One of three replicas was stopped, and the other two lost the same map page. Its blocks became lost on all three.
- **Cause:** There were two. Replicas that merged marked what remained suspect without a map repair. And the repair proved nothing,
  because only the damaged pages recorded whether those blocks had been written since the third replica left.
- **Fix:** After a merge in which every `in_sync` replica had a damaged map, only one stays `in_sync`, and is repaired. The checkpoint
  now has a 64-bit digest of each page's versions and checksums, which the suspect runs of a lost page inherit. A source whose
  range has that digest restores the page. If any block of the page has changed since the source left, nothing shows which, and all are lost.
- **Rejected:** The highest version or epoch of a page is no proof. A resent write can be acknowledged later without changing the page.
- **A bug that the fix caused:** The simulator found old data from a replica that had lost its last commit as well as the page, and was
  then confirmed. A replica that has merged with a damaged map and without a witness therefore uses no digest
  (`test_digest_of_a_restored_page_proves_nothing`).
- **A limit of that fix:** The record did not say in which of a drive's recent merges the damage began, so the expired witness of an
  earlier one also voided the digests. Each merge source now has a flag that says that it had a witness or ended without damage
  (`test_stopped_replica_restores_the_page_that_merging_mirrors_have_lost`). A flag for the opposite would be absent after an earlier release.
- **Tests:** `test_stopped_replica_restores_the_page_that_both_mirrors_have_lost` and
  `test_stopped_replica_does_not_restore_a_page_that_has_changed`.
- **Cost:** 8 bytes for each map page, in memory and in the checkpoint, and a hash of each extent that a checkpoint writes.
  A page from an earlier release has no digest until it is rewritten.

## A salvage returned a partly superseded write

### Symptom

A tester, which is a model, showed it on real processes. A write of two blocks was resent after a failover, when another
node had overwritten one of them. After a salvage that block read as the old data, without an error.

### Cause

The store reported "superseded" only if every block was. The client therefore skipped its repair, and settled the old
version on the blank replacement, which salvage trusts.

### Fix

The target sets the flag if any block is superseded. Clients are unchanged.

### Tests

`TargetTest.ReportsAPartlySupersededWrite`. The model of the store's crash property test now expects the third outcome
too.

### Cost and limits

One more repair round for such a write while its group has a `syncing` replica.

## A power loss made blocks torn that a full drive had refused

- **Found by:** A tester, which is a model, on real processes. The merge from former replicas (R11) caused it.
- **Symptom:** A full drive refused a write that its mirror held. The mirror was replaced just before the site lost power. Afterwards
  those blocks failed reads until an operator accepted them.
- **Cause:** The merge took the former replica's pending write. It did not fit, and a member without a witness lists such a version as torn.
- **Fix:** A merge skips a former replica's write that does not fit. Unless every member was restored, it was never acknowledged.
- **Missed at first:** Discards that did not fit kept the merge from ending, as a second tester showed. They are skipped too.
- **Tests:** `FullDriveMergeTest.Pending*`.
- **Cost:** A former replica does not protect a group whose members are all both restored and full.

## A read reported a loss beside an intact mirror

**Found by** a tester, which is a model. With one faulty drive, about one in 3,500 reads that overlapped a write failed with "no intact copy".

**Cause.** A read asked each replica once. The healthy one had answered before the write, and the faulty one after it was settled.

**Fix.** Before a read or repair gives up, it asks each replica that showed a lower version once more.

**Rejected.** Repeating the whole read. If the lower version is permanent, that turns the error into a timeout.

**Test.** `ReadFindsTheIntactCopyOfAWriteThatFollowedItsFirstAnswer`.

**Cost.** One more round trip for such a block.

## A group waits after a metadata recovery during its automatic salvage

- **Found by:** The simulator, in seed 10400175494 at 4765c420. It was not run on real processes.
- **Symptom:** The mirror of an evicted replica lost power after the handover, with a write in flight. The automatic salvage finished its copy, but the
  metadata was lost before the serving epoch. After `recover-metadata` the group waited for `confirm-drives`, although all drives were intact.
- **Cause:** The salvage had kept a pending version, which needs the fence history (R11). A recovery counts as a fence, so the repeated salvage
  cannot prove that block. The mirror has rebooted and has no witness (R9).
- **Fix:** None was tried. The record of the interrupted salvage has a fence history, but the lost metadata may have completed a later fence.
- **Tests:** `KnownIssueOfRecoveredAutomaticSalvage` is expected to fail. Its stub target reports the unprovable block if the record has no fence history.
  `RecoveredAutomaticSalvageTest` shows that the confirmed mirror joins as a complete source.

## Successive restarts made a transient fault in the last commit final

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

- **Found by:** A model, in an earlier review of [that fault](recovery.md#a-read-fault-that-outlasted-a-start-destroyed-the-last-commits-blocks). A unit test on two targets showed it; it was not run on real processes.
- **Symptom:** A block was torn on both mirrors. Each then restarted beside the other, and the block stayed unreadable after the fault had ended.
- **Cause:** A rejoin drops the torn versions (E5). The copy listed the same version again, but without the address of this drive's data.
- **Fix:** The store remembers the address of a dropped version, and keeps its zone. A torn block with the same version and checksum takes it over.
  The data still counts only if it matches its checksum and hash, and only while the group lists that version.
- **Tests:** `RejoinedTornBlockTest`. `KnownIssueOfTornBlocks` shows the limit below.
- **Cost and limits:** The zone stays pinned until the block is overwritten or the target restarts. The address is in memory only, so a crash still loses
  it between a checkpoint during the rejoin and the first one after the copy. Making it durable needs a new checkpoint item, which was not tried.

## A restart of the mirror of a full drive left blocks torn

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A full drive refused a large write that its mirror held, and both lost power. After a later planned restart of the
  mirror, all but 256 of those blocks failed reads.
- **Cause:** Without a witness, the full replica lists the write as torn. The mirror's rejoin made the only intact copies suspect, and
  kept 256 of them in memory.
- **Fix:** A drive's rejoins keep up to 65,536 blocks, which is the most that a drive can list as torn. The load ends after 1 s, because
  the group's IO waits for it.
- **Not covered:** The blocks beyond these limits, and a crash before the copy has restored them.
- **Test:** `MissedWriteTest.MirrorKeepsItsContentAmongOver256UnsettledBlocks`.
- **Cost:** 4 KiB of memory and one read for each unsettled block during a rejoin, up to 256 MiB for each drive.
  That limit is checked before each load, so rejoins that start together can each reach it.

## The rejoin of a full mirror drops the last intact copy of a block

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two full mirrors restarted repeatedly under load, with even blocks corrupted on one and odd blocks on the other. Up to 472
blocks ended unreadable. Some reads failed with "no space" although a copy was intact, and the others with `EIO`.

**Trace.** A patched build logged the data that each rejoin drops, and the load logged the result of each write. Both drive images were
then searched for the 511 blocks that gave `EIO` in six runs:

| Blocks | The mirror on which the block was never corrupted |
|---|---|
| 394 | A rejoin had dropped a failed write, which had replaced the acknowledged data, if there was any. |
| 5 | A rejoin had dropped the acknowledged write, which was still unsettled. |
| 92 | Its image still contained the acknowledged data. Nearly all were corrupt in a later, failed write on the other mirror. |
| 3 | It had a failed write, and a still later one was corrupt on the other mirror. |
| 17 | No write of the block had been acknowledged. |

**Cause.** A rejoin durably drops the unsettled blocks, because their writer may have been fenced (E5), and keeps their data only in memory
until its copy is complete. On a full drive that copy waits for space without a limit, so any later restart loses the data. The corruption of
the source then leaves no copy. It is the [crash during a rejoin](recovery.md#an-unacknowledged-write-replaced-the-last-intact-copy-of-a-block), with an unbounded window.
Whether the 92 blocks return once space is freed was not tested.

**Wrong guess.** That a full replica had replaced intact data with a version without data. In five runs, a copy or merge stored such a version
in the map nine times, each time over a block that was already suspect.

**Fix.** The store reserves the capacity of each dropped block, in memory, until the next write of that block. A copy that runs out of space first
copies those blocks singly, by its usual rules, which also releases the ones that the source lacks. The window is then that of any rejoin.
The tester's run on real processes was not repeated.

**Cost.** About 64 bytes of memory for each dropped block. A rejoin frees no capacity for other writes until its copy reaches those blocks.

**Tests.** `FullDriveRejoinTest`, whose second test also fails with only the reservation, and `StoreSpace.SuspectBlocksKeepTheirCapacityUntilTheyAreReplaced`.

**Not fixed.** `KnownIssueOfFullRejoins` has an expected failure for each case:

- A full file system under a sparse drive refuses overwrites too, so reserved capacity does not help. The dropped data would have to stay on the drive,
  which needs a new stored state.
- The only copy of a write that a `syncing` replica has refused becomes corrupt, and the copy passes on that version without data (R8). Keeping the previous
  content was rejected without a trial: a `syncing` replica cannot prove it current.

## A full file system left no space for repairs

### Symptom

A tester, which is a model, showed it on real processes. Overwrites got "no space" on one mirror and were stored on the
other. Reads of those blocks then failed.

### Cause

The repair reserve existed only in the capacity, not in the space that a sparse file had obtained.

### Fix

Other writes leave 1/16 of the file's zones, at most 16, to repairs.

### Tests

`StoreSpace.RepairsFitOnAFullFileSystem`.

### Cost and limits

A sparse file is up to 16 MiB larger. Beyond this reserve such reads still fail.

## A repeated automatic salvage waited for an operator with intact data

- **Found by:** The simulator, with seeds 2216018308 and 2209018596 (`--destroy-data`) at 226b61c.
- **Symptom:** The former `in_sync` replica had returned to the salvage. The evicted replica held a higher, unacknowledged
  version of one block, and the salvage could prove neither.
- **Cause:** A successor that one salvage epoch had omitted returned without its `continuous_since_epoch`. And any higher
  unsettled version made a block unprovable, even beside a source that had every acknowledged write.
- **Fix:** The stored interval of the successor restores its proof. A source that was complete until the salvage disproves
  the higher version, which the rejoin then drops (E5). That replica could already complete the salvage alone with the same
  result.
- **Test:** `AutomaticSalvageTest.OmittedSuccessorRejoinsWithItsProof` and
  `RecoveryTest.ReturnedInSyncReplicaDisprovesAWriteOfTheEvictedOne`. They were written from the traces in
  [failing-seeds.md](../checks/failing-seeds.md); the seeds were not replayed.
- **Cost:** None. The group still waits if the mirror is lost before the handover, or if it stays absent and a write reached
  only the evicted replica.

## A backup that was restored under a running manager passed as current

### Symptom

A tester, which is a model, found it. After `sqlite3 .restore` and a restart, a volume had shrunk and a deleted one was back
without its data.

### Cause

Other SQLite clients ignore the manager's `flock`. Its next commit wrote the current revision over the old records.

### Fix

A commit fails if `PRAGMA data_version` has changed since the load. The next term loads the backup, which the targets prove stale.
A newer volume record on a restarted target now proves that too, whatever the revision says.

### Test

`tests/cluster/test_damaged_metadata.py`, and `NewerDescriptorOnARestartedTargetProvesTheMetadataStale`.

### Cost

Any write by another program ends the term. A backup does not.

## A salvage returned old data after the last activation was rolled back

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

- **Found by:** The simulator, in seed 10700061293 (`--destroy-data`) at 0fde1719. It also fails at b494ea7d. It was not run on real processes.
- **Symptom:** After a forced metadata recovery and a salvage, a read returned a block from before five acknowledged writes and discards.
- **Cause:** Those requests missed one `syncing` replica in epoch 3, and were acknowledged in epoch 4 without it. The `in_sync` member of epoch 4 was destroyed.
  The other member lost its last commit in an undetected rollback; by the trace's order, that commit was the activation. The nodes were fenced, and the
  metadata was lost. The recovery therefore had no evidence that epoch 4 had served (M5). The operator then removed the restored drive, which still had the
  requests, and the remaining replica proved its old block (R5). The recovered record was inferred, not printed.
- **Fix:** A salvage asks only reachable drives for a proof, so removing the restored one also removed the question. The recovery stores the highest
  reported install. If that is above the record, no reachable drive still shows it, and two drives of the group are rolled back or absent without a proof,
  a requested salvage proves no block. The seed passes.
- **Rejected:** The same rule without a reported install. It would lose the blocks of an intact `syncing` replica whenever the complete one and a former
  one are gone. A restore to before the install therefore stays [undetectable](../decisions/indistinguishable-restores.md).
- **Cost:** If the absent drive had only rebooted, that salvage marks current blocks as lost. A new leader has no proof for a drive that has not registered with it.
  Seed 21500126086 (`--destroy-data`) shows this cost with a rolled-back drive that the operator replaced.
- **Tests:** `RestoredActivationTest`. `KnownIssueOfUnactivatedInstall` shows the cost, and is expected to fail.

## A restored mirror disproved a write that was corrupt on the other

- **Found by:** A model that reviewed the simulator's excluded case. It reproduced on real processes.
- **Symptom:** After a power loss, one mirror returned from an image, and the other had a flipped bit in its last acknowledged write.
  Reads returned the older content.
- **Cause:** A power loss used to leave such a block, so a member without a witness had to be able to disprove it. Since the watermark,
  opening drops an interrupted commit, and only corruption leaves one.
- **Fix:** Each incarnation records whether it found a watermark. In a merge, an unproven member proves nothing about a version that
  is damaged on such a drive. The block fails reads until it is overwritten or accepted.
- **Not covered:** Drives of format 1, and a damaged watermark, where the state still equals a plain power loss.
- **Test:** `test_restored_mirror_beside_a_corrupt_last_commit_returns_no_old_data`.
- **Cost:** Two optional fields. A half-written block that is corrupted during a power loss of all members now needs
  `cluster confirm-drives --accept-torn-blocks`.

## A salvage lost whole groups after their replacement had changed

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** After `target stop --rack`, or a restart of the temporary replacement, one other target was destroyed. The
  salvage lost every block of some groups, although all other drives were intact.
- **Cause:** The targets of a rack stopped in turn, so one became the replacement of another. The manager forgot what a
  `syncing` replica had received once it left or rejoined, and a salvage needed two sources with adjacent epochs. The
  deferral kept that gap open.
- **Fix:** A stop marks all its targets in one step. A deferral ends when the only complete copy may be the only holder of a
  write. Each assignment stores the intervals of epochs in which it received every write, each with its incarnation for E6.
  The salvage checks for each block that the sources without a suspect or resent version cover all epochs.
- **Rejected:** Raising the oldest source's `complete_through_epoch` over the chain returns old data where a rejoin has made
  the block suspect. A closed interval proves no block by itself, because a later epoch may have overwritten it.
- **Test:** `tests/cluster/test_planned_stop.py::test_rack_stop_places_no_replacement_in_that_rack` and
  `test_deferral_ends_when_the_replacement_is_lost`,
  `tests/cluster/test_salvage_sources.py::test_salvage_connects_successive_replacements`, and `SalvageHistoryTest`. The
  oracle of the simulator now follows such chains too.
- **Simulator:** With the intervals withheld, `--destroy-data --faults target_loss,target_crash,planned_stop,blank_only_copy`
  failed 2 of its first 144 seeds. Both pass with the fix.
- **Cost:** Optional fields in the metadata and the salvage record. A restart of the replacement starts the rebuild during a
  planned stop. Such a salvage is refused while a connected target runs an older release. A record still has at most five
  sources, so a longer chain of different drives proves nothing.

## After a metadata recovery, a salvage lost blocks that a former replica had

**Found by** a tester (a model), on real processes.

**Symptom.** The metadata was recovered during a rejoin, and the complete copy was then lost. The salvage marked 960 of 1,024 blocks as lost,
although the rejoining replica had them all.

**Cause.** Only the metadata recorded until when a drive had been complete, and which epochs it had received.

**Fix.** The record of a group that lacks a copy carries those histories and the unmirrored writes. The drives store it, and a recovery
restores them. A salvage then also waits for a source that the recovery has missed.

**Rejected.** Deriving the history from a former replica's own record. It may name a later epoch, or outlast a deletion of the data.

**Test.** `tests/unit/manager/recovered_salvage_test.cpp`.

**Cost.** About 55 bytes for each such drive in the record. Nothing is kept for an epoch from a manager of an earlier release, or with
over 256 unmirrored ranges.

## A salvage lost blocks whose fault had ended

**Found by** a tester, which is a model. A last copy had a damaged map page of 113 blocks, and other blocks were corrupt until 5 or 30 s before
`volume salvage`. The salvage lost 120 to 145 blocks.

**Cause**, from the code. The salvage reads with `ReadMode::kMetadata`, and rejects runs with `kRunDamaged`. Only a `kData` read checks a marked
block again, and no client can read while the group waits.

**Fix.** Before it marks a block as lost, the salvage reads its data on each source where it is damaged, and plans again if one is intact. A source
first resets the delay between such reads, and restores its torn blocks that are intact, which had the same defect.

**Cost.** A salvage waits for those reads, which can take seconds for each bad sector.

**Test.** `test_salvage_keeps_a_block_whose_fault_has_ended` and `TransientTornBlockTest.SalvageKeepsATornBlockWhoseFaultHasEnded`.

## A salvage applied the refused writes of a detached writer

- **Found by:** A tester, which is a model, on real processes. Rule R11 caused it.
- **Symptom:** A full drive refused a write, and its writer detached. The mirror that held the write crashed, and a reader saw the old
  content. After the loss of the full drive, the salvage applied the write, and reported no lost block.
- **Cause:** A fence whose repairs lack space counted only while the record listed its volume as unrepaired. The reader's detach found
  nothing to repair without the mirror, and erased that entry. The fence of a reader is not recorded.
- **Fix:** Erasing the entry records a fence.
- **Test:** `AttachmentTest.UnrepairedFenceStaysInTheHistoryAfterTheFenceOfAReader`.
- **Cost:** None.

## The salvage guard forgot a sealed or silent complete copy

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** `volume salvage` ran without `--assume-lost` and lost every block, once the sealed mirrors had exited or the paused
  ones had been silent for 15 s.
- **Cause:** The guard needed an open session of the drive's target.
- **Fix:** While that target is absent, the guard also counts a stored seal, and a silence that no exit has followed. The
  metadata stores that, because a new leader would otherwise forget it.
- **Tests:** `test_salvage_is_refused_while_the_complete_copies_are_sealed`,
  `FailoverTest.SalvageIsRefusedAfterTheSessionOfTheCompleteCopyHasTimedOut` and
  `NewLeaderRefusesASalvageWhileTheCompleteCopyIsSilent`.
- **Cost:** A host that died silently needs `--assume-lost` too. A target that vanishes while no manager leads counts as crashed.

## A salvage lost a resent write that a rejoining replica had

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

- **Found by:** The simulator, with the seeds 1204630 and 1303456 (`--destroy-data`). fc7b6f1 then excused it in the oracle.
- **Symptom:** The last complete copy was destroyed just after a write from an earlier epoch had reached a rejoining replica. The salvage
  marked that block as lost.
- **Cause:** Any write replaces a suspect block, so the resend might have hidden a higher, acknowledged version. Nothing recorded which
  versions the rejoin had dropped.
- **Fix:** A rejoin first stores them in the replica's record. At the install of a salvage epoch, each source reports the blocks in which
  it now has a lower version, and only those lose their history. An earlier release erases the list, which then counts as unknown.
- **Not covered:** The list is also unknown beyond 128 ranges, and after a rejoin with a damaged map.
- **Tests:** `RecoveryTest.SalvageKeepsAResendThatARejoiningReplicaHasNotSettled`, and the oracle, which no longer has that exemption.
  `KnownIssueOfRecovery` shows the limit.
- **Cost:** Optional fields, and one more commit in a rejoin with unsettled blocks.

## A salvage lost the last acknowledged writes, which a returned replica had

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A replica crashed just after a write, and its mirror was destroyed before the rebuild. The salvage marked that block
  as lost although the returned replica had it. It concerned the last 0.5 s of writes, or 1.5 s if their writer had died.
- **Cause:** The version was still unsettled there. The group might as well have dropped it and fenced its writer.
- **Fix:** Rule R11. A failed write may take effect until its fence, so keeping the version is right in both cases if no fence has
  followed. The manager now records in each group the epoch of each volume's last fence. A term of an earlier release, a metadata
  recovery and a restart of all replicas count as a fence. A partial write from a later epoch has a lower version, and must still win.
- **After a fence:** An acknowledged write and one that only the crashed replica received leave the same drive there, so the mirror must
  tell them apart beforehand. Each replica remembers its last 128 settled writes, and stores them when a mirror leaves. The survivor of two
  mirrors adds its unsettled ones. It reports them before a fence completes, and after its own restart. The salvage keeps those versions.
- **A bug that the fix caused:** A replica added its unsettled writes at the install of its lone epoch. If the mirror served instead, a
  salvage could apply a fenced write. A tester suspected that, and `HalfWriteIsNotMirroredByAnEpochThatWasNeverActive` shows the false
  report; it was not shown on real processes. Those writes now count from the activation.
- **Rejected:** A fence that waits for a replacement never ends on two targets. A report in every failover would add 5 KiB for each group
  to that commit.
- **Not covered:** After a fence, the older writes are still lost if over 128 were unsettled in one group. So are all after a metadata
  recovery, or if the mirror crashed before it had activated the epoch without the first replica.
- **Tests:** `test_salvage_keeps_the_last_write_*`, `test_salvage_does_not_apply_a_fenced_write`, `UnfencedWriteTest`,
  `RecoveryTest.SalvageAfterAFenceKeepsOnlyTheWritesThatTheMirrorHad`, and the oracle, which requires the unfenced blocks.
- **Cost:** Optional fields. The first fence of a volume in each epoch of a group also writes that group's metadata record. Each settle
  stores 40 bytes in a buffer of 5 KiB for each replica.

## A salvage after an interrupted map repair omitted a source's history

- **Found by:** The simulator, with a stricter oracle.
- **Symptom:** A `syncing` replica lost power and rejoined. The complete one began a map repair, and was erased. The status advised a
  salvage, which lost every block. `confirm-drives` would have let it use the writes from before that power loss.
- **Cause:** A source of a running salvage counted as proven. The map repair had not needed that interval, and so had not checked it.
- **Fix:** A source needs a proof for each interval that the next salvage needs and the active record lacks.
- **Test:** `MapRepairNeedsTheProofOfAnInterval`.
- **Cost:** None.

## A salvage ran without sources that it had been requested with

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A source paused for 2 s just after the command, and the group was salvaged from a blank drive. Groups that
  only waited in a cold start stayed marked for a minute. A command that was resent after a crash of the manager ran without
  a source that had stopped since.
- **Cause:** The request was a flag on every unavailable group, and the planner used whichever drives were reachable later.
- **Fix:** Groups in a cold start are skipped. The request records the incarnation of each source, and is cancelled before
  any further step if one leaves, restarts or returns. A resent command is [checked
  again](recovery.md#the-status-advised-a-salvage-that-lost-what-a-stopped-target-held).
- **Test:** `tests/cluster/test_salvage_sources.py::test_salvage_does_not_continue_without_a_paused_source` and
  `test_salvage_skips_a_group_in_a_cold_start`.
- **Cost:** The operator repeats the command after such a change.

## A salvage read only five drives

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** Five replacements took over in turn without finishing a copy, and the last complete copy was lost. The salvage marked
  every uncopied block as lost and exited with status 0, although the remaining drives proved them all.
- **Cause:** A group record had at most five replicas, which is the size of a client's fan-out. The planner omitted further sources.
- **Fix:** A salvage record lists every drive that may prove a block, and so does a map repair. The agent calls the sources one at a time.
  Clients ignore such a record, and wait for the next one as before. The command is refused while a target lacks this.
- **Test:** `test_salvage_connects_five_replacements`. The simulator's oracle no longer stops at five drives.
- **Cost:** One optional field in the registration.

## A salvage read only one drive of each target

- **Found by:** The simulator, whose oracle was then given an exemption. A tester, which is a model, repeated it on real
  processes.
- **Symptom:** The replacement was on the second drive of the target that had the former replica. The salvage lost the whole
  volume, although that replica was intact.
- **Cause:** A record could not name two drives of one target, because a shard finds a replica by its group id.
- **Fix:** An operator's salvage epoch may name them. Its reads then carry the index of the replica, and its confirmations
  the UUID of the drive. The exemption is removed.
- **Rejected:** Placing no replacement on the target of a former replica. With two targets, one failed drive would then stop
  all writes.
- **Test:** `tests/cluster/test_salvage_sources.py::test_salvage_reads_both_drives_of_a_target`, with both drives on one
  shard and on two.
- **Cost:** Optional fields, and a second use of a header field. An older target would ignore the index, so it is never
  named in such an epoch.

## The status advised a salvage that lost what a stopped target held

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** One mirror was in a planned stop and the other failed. The status named only the failed one, and the salvage
  marked every block as lost. It also ran while both complete copies were only sealed.
- **Cause:** The status and `check_salvage` considered no absent former or `syncing` replica.
- **Fix:** The status names them, and the command is refused until they return or `--assume-lost` names them. The same holds
  for a complete copy that is sealed, hung, silent or in a planned stop.
- **Test:** `tests/cluster/test_salvage_sources.py::test_salvage_is_refused_without_a_stopped_former_replica` and
  `test_salvage_is_refused_while_the_complete_copies_are_sealed`.
- **Cost:** One option. Tests and the simulated operator pass it for the drives that they have destroyed.

## The scrub skipped checkpoints and cached map pages

### Symptom

A tester, which is a model, showed it on real processes. One flipped bit on each mirror, many passes apart, lost 128
blocks or both drives at the next restart.

### Cause

The scrub used the ordinary read path, which takes map pages from the cache. Nothing read the superblocks, the
checkpoint or the log tail.

### Fix

The scrub reads them all from the medium. The store has their content in memory, so a checkpoint rewrites them without a
mirror.

### Tests

`test_damaged_metadata_is_rewritten_before_a_restart_needs_it`.

### Cost and limits

One more read for each map page, and the log tail twice per period.

## With `buffered_io`, the scrub checked the page cache

### Symptom

A tester, which is a model, showed it on real processes. A bit flipped on both mirrors, five passes apart. `volume
verify` reported identical copies, and the read failed after an eviction.

### Cause

All reads used the buffered descriptor.

### Fix

The scrub, `volume verify`, repeated reads and recovery use a second descriptor with `O_DIRECT`. Without direct IO they
drop the range from the cache first.

### Tests

`test_page_cache_hides_no_corruption`. No test covers a file system without direct IO.

### Cost and limits

One descriptor for each buffered drive.

## The scrub lost its position at a restart

### Symptom

A tester, which is a model, showed it on real processes. With a restart every 8 s, a corrupt last block was never found.

### Cause

The position was stored only at the end of a segment, after at least 10 minutes.

### Fix

It includes the block, and is stored at a seal and every eighth of a period, between 1 s and 1 minute.

### Tests

`RecoveryTest.ScrubReachesTheLastBlockAlthoughEachIncarnationEndsEarlier`.

### Cost and limits

One small commit a minute. An earlier release ignores the longer record and starts a new pass.

## A source's reboot during a salvage lost intact blocks

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A salvage needed an earlier replacement to connect its sources. That drive's host rebooted meanwhile. The salvage
  continued by itself, and marked every block that it had not reached as lost.
- **Cause:** The second attempt checked the witness of each received interval again, and omitted the interval without waiting.
- **Fix:** It keeps the intervals of the interrupted salvage's record, as it already kept the other proofs. The source still has
  its install record, and therefore what it held when it was proven. A rolled-back source keeps none.
- **Test:** `test_salvage_keeps_the_proof_of_a_source_that_reboots`.
- **Cost:** None.

## A standby on an empty store took all peers from the leader

### Symptom

A tester, which is a model, found it. One of three managers was configured with `database` in place of `[etcd]`. It refused to
lead, and the loss of a target then gave IO errors.

### Cause

Peers followed the highest term, also that of a manager which waited for a recovery, and told the real leader nothing.

### Fix

Such a manager marks its announcement. A peer follows it only while no manager leads, and then reports its term to the others, so
that a leader takes a higher one. The leader's status lists the problem. Peers of earlier releases behave as before.

### Rejected

Withholding terms from that manager. It would then never meet a target, and would answer new commands as the leader of an empty
cluster.

### Test

`tests/cluster/test_manager_election.py`.

### Cost

With several managers, a new process reaches one that waits for a recovery 1 s later.

## A suspect block of the successor stopped an automatic salvage

- **Found by:** The simulator, with the seeds 8400106817 (`--destroy-data`), 8600209479 and 8600297730. ddc0751 caused it.
- **Symptom:** The mirror of an evicted replica failed, and the automatic salvage could not prove one block. The group needed an operator.
- **Cause:** The successor was a former replica that had missed its deletion. The manager had no history of it, took it for blank, and
  skipped the handover. Its rejoin had made a block suspect, and the salvage could not tell that from a damaged map page.
- **Fix:** The suspect run of a rejoin keeps the epoch of the dropped write. It shows that the replica has stored no write of the block
  since it joined. The manager also waits for the successor's activation. All three seeds pass with the first change alone, applied to f7bb60d.
- **Not covered:** A successor of an earlier release, or one that returns with a damaged map, still stops that salvage.
- **Tests:** `ReturnedSuccessorTest`.
- **Cost:** None.

## A throttled rejoin never ended

### Symptom

A tester, which is a model, showed it on real processes. At 1 MiB/s, 14 groups stayed at 0% for 420 s.

### Cause

The digest scans on one source shared its budget, all exceeded the fixed 30 s, and all started again.

### Fix

A throttled request waits for as long as its source answers an unthrottled read every 15 s.

### Tests

`TargetTest.CopyEndsAlthoughTheSourceDelaysEachRequestForOver30Seconds`.

### Cost and limits

One small read per waiting request every 15 s.

## One transient bad read lost the last intact copy

### Symptom

A tester, which is a model, showed it on real processes. With the mirror dead, one bit was wrong during one read. The
block stayed unreadable for good.

### Cause

A checksum failure was never read again, and the damage mark replaced the block's address in the map. Evacuation had the
same mistake: it copied whatever one read returned.

### Fix

A failed block is read up to four more times, past the page cache. The mark is kept beside the map, so the address
stays, and later reads try it again. Evacuation verifies each block. More reads alone would not have fixed the tester's
case, whose fault outlasted the request.

### Tests

`TransientFaultTest` and `test_block_returns_after_a_transient_fault_in_its_last_copy`.

The simulator had no such fault. With its new `transient_misread`, the earlier code fails at seed 149. Opening now also
reads a damaged checkpoint page twice.

### Cost and limits

One CRC32C for each evacuated block, and a checkpoint record that earlier releases ignore. The next attempt waits 100
times as long as the last took, so bad sectors use 1% of a drive's time each. A block is still lost if a
salvage runs meanwhile.

## A read fault that outlasted a start destroyed the last commit's blocks

### Symptom

A model found it by reading the code, and a unit test showed it. If a block of the last commit was misread throughout one
start, it stayed unreadable after the fault had ended, unless a mirror had it.

### Cause

Opening rewrote the last record as it was read, and a torn block kept no address.

### Fix

Opening skips the damaged blocks. A torn block keeps its address and hash, and its zone is not reclaimed. While no replica can
repair or disprove it, the target reads it again, and stores it as a repair if it is intact. The store does not do that as it opens,
because a commit there would change the sequence that witnesses compare.

### Tests

`TransientFaultTest.LastCommitReturnsAfterAFaultThatOutlastsAStart` and `TransientTornBlockTest.TornBlockReturnsWhenItsFaultEnds`.

### Cost and limits

Up to 1/8 of the log reserve. A fault in both copies of the last record's entries still leaves an unknown tail, and the start erases that record
(since [fixed](../decisions/version-lists.md#an-unreadable-last-record)).

One attempt refused to open while the watermark was above the readable log, which destroys nothing. But a permanent fault of those two sectors then lost the
whole drive instead of one commit, and eight store tests failed. Keeping the record aside while the log continues in another zone was not tried.

## One bad read of a map page freed live blocks

### Symptom

A tester, which is a model, showed it on real processes. A checkpoint read a map page wrongly once. After a restart the
replica was `in_sync`, and new writes overwrote 15 to 18 of its blocks.

### Cause

The merger tested for damage before it loaded the page. It kept the leaf and freed the zones to which the page referred,
and after the restart the page verified again.

### Fix

A page that fails is read again. If it still fails, the same checkpoint replaces it by suspect blocks.

That still lost a last copy to a longer fault. So the page and its blocks keep their space while one of them is suspect, and the replica
reads it again before a merge, a salvage or a lost mark. Restoring it at any time was rejected: a rejoin relies on suspect blocks staying so.

If no other drive could prove the blocks, they were still marked as lost at once, and a full file system freed the page. Waiting for an operator
was rejected, because one bad sector would stop every volume of the group. Lowering a mark to the old version was rejected, because a mirror's mark
would replace it again. Now a mark's minor version identifies its page, and a replica that can read that page writes the blocks with the next version.
That version would supersede a write with an older token, which the mark refuses, so the replica waits until no attachment can have one. The marks
also refuse a resent partial write, which they used to supersede. On a full file system only a write to the page's own blocks takes their space.

### Tests

`TransientFaultTest`, `FullFileSystemPageTest`, `LostPageTest` and `test_transient_map_fault.py`.

### Cost and limits

A lost page holds up to 1 MiB until its blocks are overwritten, and is read about every 30 s. Its blocks return only after the volume's writers have
attached again. The marks of an operator's salvage, and of a merge without a witness, stay final. If the mirrors' pages have different ranges, each block needs the
page whose mark has won, as a tester showed (`test_one_mirror_restores_the_blocks_of_pages_with_different_ranges`). No fix was tried: two pages could give one version different content.
A target of an earlier release can acknowledge a write
that a mark supersedes; if no newer one is a member then, the block can return without that write. The simulator has no fault that lasts this long.

## A metadata recovery during a salvage undid a value that was read

**Found by** a tester (a model), on real processes.

**Symptom.** A replica served alone, returned an unacknowledged write and was lost. The metadata was recovered during the salvage, which then
gave the block its old content and listed no loss.

**Cause.** The recovery kept the proofs of the salvage record, but not its unmirrored writes.

**Fix.** It restores them with [the histories of the sources](recovery.md#after-a-metadata-recovery-a-salvage-lost-blocks-that-a-former-replica-had).

**Test.** `RecoveredSalvageTest.UnmirroredWritesAreKept`.

**Cost.** None.

## Targets that the nodes could not reach rejoined repeatedly

**Found by** a tester (a model), on real processes.

**Symptom.** During one lasting cut between two of four targets and all nodes, IO of a three-copy volume resumed, and then failed again
each time that an exclusion ended.

**Cause.** Nodes report only targets that they use, so the reports ended with the removal. The probation tested only the paths between
targets, which worked.

**Fix.** The manager asks up to four of the reporting nodes to keep a 10 KiB probe outstanding. Their ordinary reports then continue until
the target answers, and keep it on probation.

**Rejected.** A longer backoff only makes the failures rarer. Nodes that probe on their own initiative would dial a dead or renumbered
target for ever.

**Missed at first.** A second tester (a model) found that fenced nodes kept probing, and so kept the target out. Only nodes with an
attachment probe now.

**Tests.** `tests/cluster/test_node_probes.py`.

**Cost.** An optional field of `TopologyDelta`; older nodes ignore it. After a long cut, the target returns up to 32 s after its end.

## A metadata recovery undid a confirmed volume change

**Found by** a model that read the code. A test then showed it on real processes.

**Symptom.** `volume update --allow-nodes` succeeded while the drives' file systems were full. After a crash and the loss of the metadata,
the recovery restored the old list. A forced recovery could also undo a change that one replica had confirmed while its mirror was down and
could not be removed, and that mirror then served without a further command.

**Cause.** A target confirmed a state once it was in force, and retried the record in the background. The manager took the first
confirmation of any replica as durable.

**Fix.** A confirmation says whether the record is stored, and is repeated when it is. A creation, an update and a reservation command
succeed once all replicas of one group have stored the change. A recovery that lacks the change cannot prove that group.

**Rejected.** Holding back the confirmation, because fences would then wait for space.

**Tests.** `test_recovery_restores_a_volume_change_that_full_drives_have_confirmed` and
`UpdateIsNotAcknowledgedWhileAnAbsentReplicaCannotBeRemoved`.

**Cost.** Those commands time out, with their change in force, while every group of the volume has a replica on a full file system, or an
absent one that cannot be removed. Targets of earlier releases still confirm early.

## `volume verify` misjudged degraded volumes

Two testers, both models, found opposite errors. With one of three copies absent and outdated, the command reported identical copies.
During an ordinary rebuild it reported that the copies differ, as for corruption.

**Cause.** It compared the current members of a group, however few, and whether complete or not.

**Fix.** Only `in_sync` copies can differ. A group with too few members, or whose `syncing` copy lacks blocks, counts in
`incomplete_group_count`. The command then prints its report with `identical` false, and fails with its own message. `bench` and the
scale test fail in that case too.

**Cost.** The command exits with 1 on a degraded volume, also when it is run only for its list of lost ranges.

**Tests.** `tests/cluster/test_degraded_verification.py`.

## Restored members returned old data although a former replica had the write

- **Found by:** The simulator, whose injector then withdrew the case, and a tester, which is a model, on real processes.
- **Symptom:** A write reached one replica, which crashed. Its resend was acknowledged by the two new members. Both were restored from
  images without a witness, and reads returned the old block although the former replica had returned.
- **Cause:** The merge read only the members. Their drives equal those of a power loss before the resend.
- **Fix:** A merge in which no member has a proof also reads the reachable former replicas, and takes the unsettled versions that R11
  allows. That is right in both histories, so a power loss still needs no operator.
- **Rejected:** Listing those blocks as torn. Hosts that lose power a moment apart leave the same state, and would then need an operator.
- **Not covered:** A former replica that returns after the merge has begun, and a write that a fence or detach has followed. They remain
  part of the case in which every copy is restored and no witness survives. The injector cannot know in advance whether the former
  replica will be present, so it still withdraws the case. It does check the new merges for revived writes.
- **A failed attempt:** The manager stored the former replicas that had missed their deletion, and a merge without a proof waited while one
  was absent and no fence had followed. The expected failure's group then waited instead of serving. But a group with no restored drive
  has the same state: after the loss of a target, a power loss of its members needs `confirm-drives`. The simulator rejected that wait as
  unexplained in 1 of 3,000 seeds. The wait also protects only the writes that were in flight when that replica left, and only until a fence.
  It was removed, so this is the same [choice](../decisions/indistinguishable-restores.md) as for restored members in general.
- **Tests:** `test_write_that_only_a_former_replica_has_kept_is_not_replaced_by_old_data` and
  `UnfencedWriteTest.MergeTakesItFromAFormerReplicaOnlyBeforeAFence`.
- **Cost:** Such a merge also scans the metadata of each former replica. One optional field.

## A write over lost and intact blocks was acknowledged and partly dropped

### Symptom

A tester, which is a model, showed it on real processes. An open exclusive attachment rewrote a volume in which a
damaged map page had lost blocks. Every request succeeded, and 24 blocks stayed lost.

### Cause

The check for lost marks ran only for a write that was superseded in all its blocks.

### Fix

It runs if any block is superseded. An exclusive writer then takes a new token.

### Tests

`TargetTest.RefusesAnOldTokenOverLostAndIntactBlocks`.

### Cost and limits

A shared write that is in flight when one of its blocks becomes lost fails, as a one-block write always did.

## An unacknowledged write replaced the last intact copy of a block

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A block was corrupt on one replica. A write reached only the other, which crashed with the node. Its rejoin dropped
  that write, and the block was unreadable on both.
- **Cause:** A rejoin drops every unsettled version, because its writer may have been fenced (E5).
- **Fix:** If no replica has the current version intact, the rejoining one restores its write, provided that R11 lets it take effect.
  It notes the fences of its own epoch itself.
- **After a fence** the write must not take effect. The replaced data stays on the drive until a checkpoint frees it, so the store now
  remembers the last 1,024 overlay extents that unsettled writes have replaced. The rejoin reads those, or the extent in the map page, and
  verifies the data by its hash. It repairs the source if the version and checksum match.
- **Not covered:** A checkpoint between the fenced write and the rejoin, as in a planned stop, can free the old data. Pinning it would take
  space that a full drive lacks. A crash during the rejoin also loses the retained blocks.
- **Tests:** `test_half_write_over_the_last_intact_copy_leaves_a_readable_block`,
  `test_fenced_write_over_the_last_intact_copy_leaves_the_old_block` and the simulator's rejoin check.
- **Cost:** A group record with a returning replica carries the fence history. Each write has one more lookup in the overlay, and a
  rejoin up to three more reads for each of its first unsettled blocks.

## A plain power loss left a block unreadable

### Symptom

A tester, which is a model, showed it on real processes. A site power loss tore one unacknowledged write on both mirrors.
Everything returned, and the block failed reads until an overwrite or `--accept-torn-blocks`.

### Cause

With one write for each commit, a torn record equals an acknowledged one that was corrupted later.

### Fix

After a record is durable, a second durable write names it in the watermark, and only then do replies go out. Opening drops a
damaged record above the watermark, with its commit sequence, so witnesses and clients see a drive on which it never began. A log
that ends below the watermark is an unknown tail. A damaged watermark proves nothing, and the record's blocks are torn as before.

An empty successor record would prove the same, but needs log space on a full drive, and a zeroed one would look unwritten.

### Tests

`test_unacknowledged_write_torn_on_both_mirrors_leaves_a_readable_block` and `LogWatermarkTest`. `StoreCrashProperty` now
accepts no torn block or unknown tail after a power loss.

### Cost and limits

Each write waits for two durable drive writes in turn instead of one, and each commit writes one more write unit, always to the same sector.
Against 7ba0b0d, together with format 2, in three runs: on a virtual disk 52,000 instead of 73,000 IOPS, and a median of 541 instead of 254 µs
at depth 1; on tmpfs 234,000 instead of 241,000, and 43 instead of 37 µs.

If a drive loses the completed write of the watermark and also corrupts that record, the commit is rolled back without a trace.
Drives keep the earlier behaviour at feature level 1.

## A salvage from a confirmed former replica did not keep the returning complete one

A model found it by reading. Only a confirmed member made an epoch unverified, but a salvage also relies on the confirmation of a former replica or of a
received interval. If that drive was an image, the complete replica had the only copy of some writes, and was deleted or rebuilt on its return.
Such a salvage now lists the epochs from that history on. The test is `FormerReplicaTest.SalvageFromAConfirmedOneKeepsTheReturningCompleteReplica`.
