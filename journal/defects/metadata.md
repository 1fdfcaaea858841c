# Defects: metadata and elections

## A drain and a format trusted a manager that knew nothing

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** While the manager waited for `recover-metadata`, `drive format --force` erased a last copy and `target drain`
  printed "is drained". The drain did so too while the manager was cut from the targets.
- **Cause:** Both read a missing drive, or missing counts, in the status as "no replicas".
- **Fix:** A missing `dependent_group_count` means unknown. A format is refused while the cluster is unavailable or lists no
  target. A drain ends only on the count of a drive that is not shown as `up`, and fails if the drain itself was lost. A
  rebalance repeats its request until one starts no move.
- **Test:** `tests/cluster/test_needed_drives.py::test_manager_without_metadata_confirms_no_drain_and_no_format`.
- **Cost:** None.

## One flipped bit in the metadata made blocks read as zeros

### Symptom

A tester, which is a model, found it. A bit in a volume's group ids flipped while the manager was stopped. Reads returned zeros,
and the health was `ok`.

### Cause

Neither SQLite nor etcd checks stored values, and the records had no checksum.

### Fix

Each record ends with a CRC32C of its key and value. A mismatch makes the manager wait for `recover-metadata`. Records of earlier
releases get theirs with the next commits, 64 KiB at a time; damage from before that stays undetected. SQLite's `integrity_check`
runs at each load, because a damaged page can hide a whole row.

### Rejected

An ordinary new field: an earlier release that leads during the upgrade keeps it while it changes the record, so the record would
seem damaged. The field's tag is therefore padded, which that release's serializer undoes. A key for each checksum has the same
problem.

### Test

`tests/cluster/test_damaged_metadata.py`, and `NoFlippedBitChangesARecordUnnoticed`.

### Cost

Nine bytes per record, and one more pass over an SQLite database per term.

## A detach that empty metadata refused left its attachment

**Found by** a tester, which is a model. After the metadata recovery, the volume was still attached to a node that had given it up.

**Cause.** The manager answered "not found" for an attachment id that it had not issued, and a node repeats a detach only after a timeout or
"unavailable".

**Fix.** It answers "unavailable", so nodes of earlier releases repeat it too.

**Test.** `test_refused_detach_completes_after_the_recovery`.

**Cost.** If the metadata is never recovered, the node repeats the request until that id is issued again.

## A drain was reported from a metadata backup

**Symptom.** A tester, which is a model, found this on real processes.
During `target drain`, the manager restarted on a backup in which the targets had no replica, and the targets could not reach it for 4 s.
The command printed "drained". After the recovery each target had 3 or 4 replicas.

**Cause.** `is_drain_complete` accepts a `down` drive without dependent groups although the metadata is not verified.

`drive remove` had the same mistake: it took a needed drive out of the target's configuration before the manager refused the removal.

**Fix.** During an outage, a drain, `drive remove` and `drive replace` first send a volume query, which only a manager with verified metadata
answers, and then read the status again.

**Rejected.** The tester suggested waiting while the status has `no_quorum`. A manager with verified metadata reports that too, so the drain of a
dead, unused target would no longer end, and `cluster_stopped` hides that problem.

**Cost.** Two more requests, only during an outage.

**Tests.** In `tests/cluster/test_needed_drives.py`: `test_manager_on_an_unverified_backup_confirms_no_drain_and_unlists_no_drive`, and for the
rejected fix `test_drain_of_an_unused_target_ends_during_an_outage_with_verified_metadata`.

**Regression.** A second tester found that a manager of release 1.0.0 lacks the query's `limit`, so `drive remove` failed during every outage.
That release verifies no metadata, so its status is now used as it is. Test: `test_drive_is_looked_up_during_an_outage_under_an_earlier_release`.

## After 32 reboots, a restored site replaced the data of its newer targets

**Found by** the model that wrote [the rule for gaps](recovery.md#a-recovery-preferred-restored-data-to-that-of-the-newer-targets), as its limit.

**Symptom.** A site was restored with its metadata, without two newer targets, and rebooted over 32 times before they returned.
`recover-metadata` chose the restored data. The test showed more: after enough reboots the leader deleted the newer replicas without any command.

**Cause.** A group record lists 32 gaps, and the metadata 32 terms. Without either, a newer replica looks like an old former one.

**Fix.** A record from before all gaps of a full list proves nothing. If its drive is unknown to the metadata, the leader counts its shard as
diverged. A recovery is refused if the target list of the other side lacks that drive.

**Rejected.** Longer lists only move the limit. Ending the leadership, as with fewer reboots, would let any drive that was removed long
ago stop the manager.

**Tests.** `RebootCountTest` and `RebootedSiteTest.OldReplicaOnAListedDriveDoesNotCountAsDiverged`.

**Cost.** A removed drive that returns with replicas after 32 reboots of the whole site must be formatted or taken out, or its shard is not used.

## An excluded node could block a failover

### Symptom

A tester, which is a model, found it. A node that `--allow-nodes` excluded claimed later epochs in its registration, and
the volume's groups then waited for a dead target.

### Cause

The manager accepted any node's claim for any group.

### Fix

A claim counts only if the node may attach, or has attached, a volume of the group, or if the metadata lists no volume
in it.

### Rejected

Requiring a known attachment is unsound, because restored metadata lacks it.

### Test

`tests/unit/manager/node_claim_test.cpp`: `EpochClaimOfAnExcludedNodeBlocksNoFailover`.

### Cost

Restored metadata ignores the claim of a node that was allowed only after the backup. A node that may use another volume
of the same group can still dispute its epoch.

## Two forced recoveries issued the same epoch

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

- **Found by:** The simulator, in seed 10600193612 at 0fde1719 and e9f080de. It was not run on real processes.
- **Symptom:** Epoch 24424 had two active records (E1). The run reported no wrong read.
- **Cause:** After the first recovery, epochs 24421 to 24425 were issued. The second was forced without their members, and its only replica still had epoch 3.
  Both thus started from the same number, and added one of 16,384 random margins. The two draws differed by 3.
- **Not fixed:** The second recovery has the same input whether or not the first took place, so it cannot know which numbers are used. The chance is about the
  number of epochs on both sides in 16,384. A wider margin only lowers it, and leaves fewer than the 480 recoveries that the epoch's range allows.
  A margin from the clock repeats too, within that range.
- **Effect:** The second record starts a branch with a random 64-bit id, so a drive of the first counts as diverged if it returns (M5).
- **Test:** `KnownIssueOfRepeatedRecovery` is expected to fail. It repeats a recovery from one image until an epoch repeats.

## A DNS outage prevented every takeover

### Symptom

A tester, which is a model, found it. With host names in `etcd.endpoints`, a standby won the election during the outage but could
not load the metadata.

### Cause

The HTTP library resolves the name for each connection, and each watch closes its connection.

### Fix

The client connects to the last known address, which a background thread refreshes every 2 s. After a failed connection it tries
the host's next address.

### Test

`tests/cluster/test_dns_outage.py`.

### Cost

A changed address is used up to 2 s later.

## `replace-etcd-member` removed two members

### Symptom

A tester, which is a model, found it. With another member's `--peer-url`, both were removed and no manager could lead.

### Cause

Every member whose name or URL matched was removed.

### Fix

A URL that belongs to a member with another name is refused before any change.

### Test

`tests/cluster/test_manager_election.py`.

### Cost

The command cannot rename a member at the same URL, which was not documented.

## A failover on a slow etcd stalled for 5 s

### Symptom

A tester, which is a model, found it. With 300 ms per sync, the loss of a target with 304 replicas stalled writes for 5 s, against
the documented 2 s.

### Cause

A commit was a sequence of transactions of 127 records, each with its own sync.

### Fix

Nested transactions hold up to 4,032 records or 1 MiB within etcd's default limits.

### Test

`EtcdStoreTest.CommitOfManySmallRecordsIsOneTransaction`.

### Cost

None.

## A recovery lowered the feature level

### Symptom

A tester, which is a model, found it. A removed target returned with release 1.0.0. After a metadata recovery the level was 1, and
that target was up.

### Cause

Any such target set the level to 1. That was meant for a blank target to which a manager without metadata had given level 2.

### Fix

The recovery is refused, and names the outdated target, unless replicas exist and only targets without any have stored level 2. The
first version missed a cluster that had never had a volume.

### Failed attempt

Requiring a replica record that was written at level 2 passed the first test and failed the tester's script, whose groups had had no
epoch since the upgrade.

### Test

`tests/cluster/test_damaged_metadata.py`.

### Cost

The operator has to stop or upgrade that target first.

## `node fence` succeeded while the node wrote to a volume that a recovery had missed

**Found by** a tester (a model), on real processes.

**Symptom.** A partition held a node and both mirrors of one of its volumes. After a forced metadata recovery, `node fence` exited with 0, and
a later write took effect.

**Cause.** The command waited only for the volumes that the metadata listed.

**Fix.** If a forced recovery may have missed both copies of a write, `node fence` and `cluster stop` act on the known volumes and then fail.
A complete recovery or `cluster confirm-metadata` ends that.

**Test.** `NodeFenceFailsWhileMissedTargetsMayServeAnUnknownVolume`.

**Cost.** One more command after such a recovery.

## A manager without metadata or targets confirmed a fence and a stop

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester (a model), on real processes.

**Symptom.** A manager started on an empty database while it reached a node but no target. `node fence` and `cluster stop` succeeded, the
health was `ok`, and the node kept writing.

**Cause.** Empty metadata has no voters, so it counted as verified. Only `volume create` looked at the unknown attachments of nodes.

**Fix.** While the metadata has never had a volume and a node holds an attachment, the health is `unavailable`, and all commands that depend
on the metadata fail. Both commands and `credential revoke` also fail while no drive has registered.

With a blank target and no node, the manager's state equals that of a new cluster. The cluster directory lists the issued credentials, so
the stop and the fence fail if the metadata has never had a volume and lacks one of those targets. The same check for a revocation was
withdrawn, because it failed a valid one during a deployment.

**Tests.** `tests/unit/manager/empty_metadata_test.cpp` and `tests/cluster/test_lost_metadata_guards.py`.

**Cost.** They fail on a new cluster until all its targets have registered.

**Not fixed.** Through the HTTP API or a configuration file, that list is missing. Every reachable process then has the state of a new
cluster, in which the commands are valid, and all earlier records are lost or unreachable.
`test_stop_fails_without_the_list_of_issued_credentials` and `test_revocation_fails_beside_blank_targets` are expected to fail.

## An HTTP deletion that was retried across a metadata recovery deleted a newer volume

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model.

**Symptom.** A `DELETE` with an `Idempotency-Key` succeeds, the name is reused, and the metadata is lost and recovered. A retry with
the same key deleted the new volume.

**Cause.** The recovery loses the command log. A resend of the command line states the end of the log at its first transmission,
and is refused. An HTTP retry looks like a new command.

**Fix.** Until the log is full again, the manager refuses a deletion with an unknown HTTP key and no `volume_id`. The refusal is
not logged, so the same key works with that id. Storing the keys on the drives would be exact, but needs a new record.

**Cost.** For 8,192 commands after a recovery, new deletions with a key need `volume_id` too. Release 1.0.0 has no such header.

**Still open.** Other requests run again. `volume_id` does not order two updates of one volume, and a refused fence would block
a failover.

**Tests.** `test_http_deletion_retried_across_a_metadata_recovery_keeps_a_later_volume`, and the expected failure
`test_http_update_retried_across_a_metadata_recovery_keeps_a_later_setting`

## The HTTP API confirmed a revocation that serving targets lacked

**Found by** a tester, which is a model. With all replicas of a group cut off, or missed by a recovery, `POST /v1/revocations` and older
command lines succeeded while the credential could still do IO.

**Cause.** [The check](operations.md#commands-hid-that-they-were-incomplete) was in the command line.

**Fix.** The manager stores the revocation, applies the same check, and fails the request. The current command line asks for the plain reply
and checks it itself, so it still revokes the other serial numbers of a name, and records them.

**Tests.** `test_api_revocation_fails_until_a_replica_of_each_group_has_it` and
`DivergedGroupTest.RevocationIsStoredButFailsWhileMissedTargetsMayServe`.

**Cost.** An older command line stops at the first serial number of a name then, and must be repeated.

## A leader whose commits failed won every election

### Symptom

A tester, which is a model, found it. One manager's packets above 1,500 bytes did not reach etcd. Each of its terms ended with a
timeout, and no target failed over.

### Cause

A manager replaces its own previous term at once, while a standby waits for 1 s.

### Fix

After a failed term it stops its heartbeats, and for a minute waits 1 s longer than the others. That also covers a failed load and
the metadata of a later release.

### Rejected

Leaving the election: it may be the only manager.

### Test

`tests/cluster/test_manager_election.py`.

### Cost

If no standby takes over, the next term starts 2 s later.

## The lost clone of an empty drive made its original seem rolled back

**Found by** the simulator, seed 10700093917 with `--destroy-data`.

**Symptom.** After `cluster stop`, one of two targets started with a copy of the other's empty drive, and then without it. All originals returned, but the
manager asked for "the current drives" or for `cluster confirm-metadata`.

**Cause.** The leader had no majority yet. It accepted the sealed drive as moved, and noted the clone's commits in memory. The original lacked them, and one
rolled-back voter of two needs an operator (M2). An original with replicas is refused instead, which already ended such a term.

**Fix.** The term also ends if the returned original seems rolled back. It has committed nothing, and the next compares the drive with the stored metadata.

**Cost.** One more election in that case.

**Test.** `WitnessTest.EmptyOriginalIsNotRolledBackByACloneThatAnUnverifiedLeaderAcceptedAndLost`. The seed passes.

## A manager with lost metadata and no target answers like a new cluster

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model.

**Symptom.** While no target or node is connected, the status is `ok`, volumes "do not exist", and `recover-metadata` says that the
metadata is current. Creations, stops, revocations and node fences are refused. The first target ends this state, and no data is lost.

**Cause.** Empty metadata has no voter to wait for, and the manager keeps no other state that distinguishes it from a new cluster.

**Not fixed.** A refusal would also change the answers of every new cluster before its first target starts.

**Test.** The expected failure `test_lost_metadata_without_targets_is_not_reported_as_an_empty_cluster`

## A missed target that returned with one failed drive needed an operator

### Symptom

The simulator found it, with seed 2215007811 at 226b61c. After a forced recovery, the group on that target's intact drive waited
for `confirm-metadata`.

### Cause

A shard with a failed drive does not report `has_followed_leader`, which the manager took for a reboot.

### Fix

The drive's own commit counter now shows that its host has not rebooted, as it already did during a recovery. Lost commits still
need an operator.

### Test

`MissedReplicaWithAWitnessNeedsNoOperatorBesideAFailedDrive`.

### Cost

None.

## A missed epoch of a group without volumes blocks a metadata recovery

**Found by** the simulator, seed 10700095567 with `--destroy-data`. Seeds 21000028380 and 21000221769 show it with no damaged drive.

**Symptom.** A target returned after a forced recovery. `recover-metadata` was refused because a group "has served without drives that had later writes".
That group's only volume had been deleted.

**Cause.** A group without data moves to any drive, so its last epoch named only the missed target. No reporting drive had installed that epoch, which
[counts as a restore](metadata.md#a-forced-recovery-on-restored-drives-deleted-the-missed-replica).

**Not fixed.** Both the leader and the recovery would have to ignore such a group. That is sound only if the missed drive holds no volume in it that the
recovered metadata lacks, and the group records that both compare do not show that. No fix was tried, because the refusal itself loses no data.

**Test.** The expected failure `KnownIssueOfUnusedGroups.MissedEpochWithoutAVolumeNeedsNoDriveRemoval`, which needs no restored drive.
Its control is `UnusedGroupTest.MissedTargetReturnsAfterAForcedRecovery`.

## A forced recovery on restored drives deleted the missed replica

**Found by** a model that read the code. It repeats with stub targets, and was not run on real processes. The mirror of a replica failed, so that
replica served alone. The other targets and the metadata were restored, and `confirm-metadata`, a forced recovery without that replica, and
`confirm-drives` followed. When the replica returned, the leader deleted it, although it was the last copy of any write since the images.

**Cause.** An epoch with one replica acknowledges no write, so it counted as harmless within the margin of a recovery that had missed a replica.
But the restored mirror also lacks the writes of the epochs before it.

**Fix.** No epoch above the highest one that a reporting drive had installed counts as harmless. The manager refuses to lead, and a recovery
names the drive. Without the first `confirm-metadata`, the rebooted mirror already proved nothing (M5), and the group waited.

**Test.** `RecoveredSiteTest.MissedReplicaThatHasServedAloneIsKept`.

**Cost.** The manager also refuses without a restore, if the mirror crashed between its vote for its eviction and that install, and the missed
replica returns after the forced recovery. The operator must then take out that drive, and recover again. None of 12,277 simulator runs reached the changed case.

## A missed target of release 1.0.0 needs a confirmation

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Symptom.** A model reported this, and a unit test with stub targets shows it. After `recover-metadata --allow-missing-targets`, a missed target of release 1.0.0 returns
without a reboot, and its groups keep the wait `incomplete_recovery`.

**Cause.** `get_remaining_proof` accepts a missed drive only if its target has followed a leader or served since its host booted. Release 1.0.0 records neither, so
its intact drive and a restored image of it register alike.

**State.** Open, with no attempt: accepting that drive would also accept the image, and return old data. `cluster confirm-metadata --accept-unproven-groups` ends
the wait.

**Test.** `KnownIssueOfMissedTarget`, an expected failure.

## Targets that release 1.0.0 had missed were reported as diverged

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Symptom.** A tester, which is a model, found this on real processes.
Release 1.0.0 ran a forced recovery without two of five targets, which returned after the upgrade with the only copies of three groups.
The status called them `drive_diverged`, and advised a format or a salvage. Commit e9f080d asked for `recover-metadata`.

**Cause**, from reading. Since commit 5722dc6, `detect_diverged_shard` sets an unlisted shard aside before its newer epochs mark the metadata as stale.

**Fix.** A shard that proves the metadata stale is [exempt](metadata.md#a-newer-replica-was-deleted-after-a-recovery-by-an-earlier-release). A second tester confirmed that on real processes.

**A remaining case**, from that tester. A shard with two drives proved nothing stale: the metadata listed the drive with the only complete copy, and the
other drive had it set aside. `volume salvage` was accepted while that target was connected, and lost 114 of 1,024 blocks.
A salvage now needs `--assume-lost` for a complete copy on a target with a diverged shard. Once the diverged drive is taken out, as the status advises,
all blocks return. Using such a shard was rejected, because the leader would delete the replicas of its unlisted drive.

**Test.** `RestoredMetadataTest.SalvageAwaitsTheCompleteCopyOnADivergedShard`.

**Still open.** That shard is still `drive_diverged` (`KnownIssueOfUnlistedDrive`). The groups of missed targets of release 1.0.0 need
`confirm-metadata --accept-unproven-groups` even after a second recovery with all targets (`KnownIssueOfMissedTarget`).

## An export of release 1.0.0 resumed although the command line omitted it

**Found by** a tester (a model). `serve first` was reloaded from 1.0.0 and crashed. `serve second` then resumed `first`, writable.

**Cause.** Version 1 of the state lacks `is_from_command_line`, and its absence was read as false.

**Fix.** A planned restart from older state marks the volumes that the command line names. After a crash of 1.0.0, every export counts as named.

**Test.** `test_volume_that_the_command_line_omits_does_not_resume`.

**Cost.** If a 1.0.0 `serve VOLUME` with further exports from `attach` crashes, the new program must be started without volume names to resume those.

## A leader of release 1.0.0 ignored the options of a resent command

**Found by** a tester, which is a model. After a failover during the upgrade, `volume update --protect --copies 3` exited with 0 and changed nothing.

**Cause.** The command checked the leader's version only before its first transmission.

**Fix.** `ManagerConnection` checks every transmission. The error says if an earlier leader may have applied the command.

**Test.** `test_resent_option_is_not_ignored_by_an_old_leader`.

**Cost.** None.

## An original stayed refused after a lost clone if its target registered last

**Found by** a tester (a model), on real processes.

**Symptom.** After `cluster stop`, one of two targets started with a copy of the other's drive, and was stopped. Both then started with their own drives, the
target of the original last. The original was refused as `duplicate`, the status advised to format it, and writes failed until all processes were restarted.

**Cause.** A term that has accepted a clone ends if the clone is gone and its original returns, but only while its metadata is unverified. The leader counted the
votes before that check. The registration of the original also verified the metadata, so the check was skipped, and the location of the clone was committed.

**Fix.** The check precedes the count.

**Cost.** One more election in that case.

**Test.** `WitnessTest.OriginalReplacesALostCloneIfItsRegistrationVerifiesTheMetadata`. The tester's case passes on real processes.

## A manager of release 1.0.0 held the election without leading

### Symptom

A tester, which is a model, found it. At feature level 2 it won, refused the metadata and took the next term at once, so no
standby took over.

### Cause

Standbys took its heartbeats for those of a leader.

### Fix

Its heartbeats are empty. Standbys ignore those once the key `revision` shows feature level 2.

### Rejected

Raising the key `format`, which would also lock out the later builds that can lead.

### Test

`tests/cluster/test_manager_election.py`.

### Cost

None.

## Targets confirmed a volume record that they had not stored

### Symptom

A tester, which is a model, found it. On 64 MiB drives, a volume with 1,024 long node names shrank in an unforced metadata
recovery.

### Cause

The store refuses a record above half a zone. The target only logged that.

### Fix

Such a record is stored in parts whose keys carry its checksum. The newest complete record counts, and older parts are erased once
it is durable.

### Rejected

A refusal by the manager. A replacement drive can be smaller than the one that was checked, and the documented limits would not
hold.

### Test

`tests/cluster/test_damaged_metadata.py`.

### Cost

A new kind of key on the drive, used only where the write failed before.

## One forced recovery made every later one doubt running mirrors

**Found by** a tester, which is a model, on real processes. Long after the missed targets had returned, the loss of one target with the metadata
left its groups unavailable, and their salvage lost every block.

**Cause.** The target list is marked as incomplete after a recovery that may have missed an epoch. Each recovery inherited the mark, and
nothing cleared it.

**Fix.** The leader clears it once no volume can be missing, and no group waits for a missed drive or for the first epoch after its acceptance.
That needs a complete recovery or `confirm-metadata`: the return of all missed drives [does not show it](metadata.md#the-return-of-the-listed-targets-ended-the-doubt-of-a-forced-recovery).

**Test.** `DivergedGroupTest.ResolvedRecoveryDoesNotMakeALaterOneDoubtARunningMirror`.

**Cost.** None.

## A deposed leader answered queries

### Symptom

A tester, which is a model, found it. A leader that was cut from etcd answered `/leader` with 200, and denied a volume of its
successor for 4 s.

### Cause

It keeps its term for 5 s without etcd, but a standby takes over after 1 s. Only changes confirmed the term.

### Fix

Once its last acknowledged heartbeat is as old as the takeover delay, `/leader` gives 503 and each query confirms the term first.
Changes still depend on no clock.

### Rejected

A confirmation for every query. With a slow etcd, a dashboard would delay failovers.

### Test

`tests/cluster/test_manager_election.py`.

### Cost

Queries wait for up to 4 s at the start of an etcd outage.

## A manager answered queries from an unverified backup

### Symptom

A tester, which is a model, found it. With the targets down, `volume show` listed a deleted volume and denied an existing one.

### Cause

Every query was exempt from rule M2.

### Fix

Only the status and the query for a credential's use are exempt. The others fail with the cause and the remedy.

### Test

`UnverifiedLeaderAnswersNoVolumeQuery`. `BackupDoesNotChooseWrongSurvivorIfANodeKnowsANewerEpoch` read an epoch with such a query,
and now checks the store and the drive.

### Cost

Volumes and nodes cannot be listed until a majority of the targets has registered with a new leader.

## A newer replica was deleted after a recovery by an earlier release

**Found by** a model that read the code. It repeats with stub targets, on metadata from which the test removes the gaps. It was not run on real processes.

**Symptom.** The metadata is recovered from restored drives. When a target with later writes returns, the leader deletes its replica.

**Cause.** Earlier releases do not list the epochs that a recovery has skipped, so the lower epoch of that replica looks like that of a former one.

**Fix.** The metadata cannot tell the two apart, so the leader keeps both, as it does [after 32 reboots](metadata.md#after-32-reboots-a-restored-site-replaced-the-data-of-its-newer-targets). A drive counts as diverged if
the metadata was recovered and does not list it, and its epoch may be in a margin that an earlier release has skipped.

**Regression.** A tester, which is a model, found on real processes that this rule also set aside the only copies of groups that a forced recovery by
release 1.0.0 had missed. The status advised a salvage, which lost them. A shard that proves the metadata stale is now exempt, so a second recovery
uses it. That recovery could [delete its newer replicas](metadata.md#a-second-recovery-deleted-newer-replicas).

**Limits.** The restored site still serves its old data. A drive that the metadata lists is not covered: a recovery can miss it only with
`--allow-missing-targets`, which gives it up, and it may hold the last copy of another group.

**Cost.** In such a cluster, a removed drive that returns with replicas from before the upgrade must be formatted or taken out, or its shard is not used.

**Tests.** `RecoveredSiteTest.NewerReplicaIsKeptAfterARecoveryByAnEarlierRelease` and `UnlistedMarginTest`. The first now also removes
`first_listed_branch_epoch`, which neither earlier release stores.

## A recovery on a backup restored a cancelled drain and a removed target

### Symptom

A tester, which is a model, found it. A resumed target was drained again. The removed one was listed as down, so the next power
loss needed an operator.

### Cause

The recovery kept the backup's target and drive records, for their witnesses.

### Fix

It clears drains, evictions, planned stops and a rebalance. It erases a drive that no target reports and that a complete target
list, newer than the backup, lacks; and a target without drives.

### Test

`tests/cluster/test_damaged_metadata.py`.

### Cost

None: a recovery on an empty store has always lost these.

## A recovery on a backup revived a removed target

**Symptom.** A tester, which is a model, found this on real processes.
After a backup, one drive moved to another target, and its former target was drained and removed. After a site reboot and a recovery on that backup,
the cluster waited for the removed target until `cluster confirm-drives`.

**Cause.** `add_drives` keeps the backup's target of a drive that still exists, and ignores its newer owner in the target list.

**Fix.** If a complete target list that is newer than the backup lacks the former target, the drive's record gets the listed target and the path that
this target reports. It keeps its witnesses. The former target then has no drive, and is erased.
A drive whose former target is still listed is accepted as before, when that target registers without it.

**Cost.** None: a recovery on an empty store uses the same location.

**Test.** `test_recovery_on_a_backup_restores_no_removed_target_whose_drive_has_moved`.

**Still open**, from a second tester. The removed target returns if the moved drive is absent during a forced recovery, or has moved again,
because the fix needs the drive's report. `cluster confirm-drives` and `target remove` end that.
`test_forced_recovery_on_a_backup_restores_no_removed_target_whose_drive_is_absent` is the expected failure. No fix was attempted.

## `recover-metadata` succeeded, and the manager refused again

### Symptom

A tester, which is a model, found it. With a damaged target record, each recovery reported success without effect.

### Cause

The recovery replaced only the kinds of record that it rebuilds.

### Fix

It erases every other record that fails its checksum or cannot be parsed, and a damaged record no longer hides the intact ones
after it.

### Test

`tests/cluster/test_damaged_metadata.py`.

### Cost

None.

## A resent forced recovery did not name the outdated volumes

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a model that reviewed the known issues. If the reply was lost, the resend got only "this command has already recovered the metadata".

**Cause.** The cluster record had the command's key, but not its result.

**Fix.** It also stores the message, and a resend repeats it.

**Test.** `DivergedGroupTest.ResentRecoveryNamesTheOutdatedVolumes`.

**Cost.** The cluster record grows by the names of up to 100 volumes, until the next recovery.

**Not fixed.** The settings themselves are lost, because no reachable drive has them (`KnownIssueOfForcedRecovery`).

## A target restart erased its revision counters

**Found by** a tester, which is a model. After one `target restart`, a later crash beside a dead target counted as a reboot, and the cluster waited for an operator.

**Cause.** A counter file was named by its term and a count that each process starts anew. The second process of a term could not create its file, and
then erased the others so that no older term would seem current. The simulator's counters have no names.

**Fix.** The name includes the creation time.

**Test.** `CounterFilesTest.SecondProcessContinuesTheCounterOfATerm`.

**Cost.** One page of tmpfs per drive and restart within a term.

## A heartbeat counted as the receipt of a revocation

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model, on real processes. Just after the manager's packets to both mirrors were dropped, `credential revoke`
succeeded and named no target, while the node kept writing.

**Cause.** The leader waited for any later message from each shard. One more heartbeat arrives after a one-way cut.

**Fix.** It also waits until, in each group, a replica's target has voted for the revision, or the group's targets are down. After 10 s the
command fails and names them. Feature level 1 has no votes, so there a shard must still be heard 1 s later. That delay has no test.

**Wrong guess.** A wait for the votes of all targets failed a revocation because of a stalled target that no IO depended on.

**A tester's find.** The first version decided per shard. The wait ended while the group's shards were silent but another shard of their target
was not, so that target was not down yet. It now decides per target. The tester and a second reader also found that the vote of one shard counted for a silent one.

**Tests.** `UnconfirmedCommandTest.RevocationFailsUntilTheMirrorsHaveConfirmedIt` and `SecondShardTest`.

**Not fixed.** Only one shard of a target votes. If only the connections of the others are cut, in one direction and on all replicas of a group,
a revocation within about 200 ms can still succeed. `KnownIssueOfRevocation` shows it with stub targets. A fix needs an acknowledgement from each shard.

**Cost.** A revocation takes 1 s at feature level 1.

## The return of the listed targets ended the doubt of a forced recovery

**Found by** a tester, which is a model, on real processes. A forced recovery reached only a target with an outdated target list. The listed
targets returned, and `credential revoke` succeeded while the node kept writing on two targets that the list lacked.

**Cause.** 9708d5a7 took the return of all missed drives for a complete recovery. Their own lists may name further targets.

**Fix.** That commit is undone. A registration carries no target list, and its revision rises also without a change of the list, so it cannot
show that the recovery had the newest one.

**Test.** `OutdatedTargetListTest.ReturnOfTheListedTargetsDoesNotCompleteARevocation`.

**Cost.** `credential revoke`, `node fence` and `cluster stop` act but fail until `confirm-metadata`, also if every target has returned.
`test_revocation_succeeds_after_the_missed_targets_have_returned` is expected to fail again.

## A revocation ignored silent shards at feature level 1

**Found by** a tester, which is a model, on real processes with targets of release 1.0.0. One shard of each mirror was cut from the manager.
`credential revoke` succeeded, while the revoked node kept writing.

**Cause.** The check of each group's replicas needed votes, so level 1 skipped it. The targets were not down, because their other shards answered.

**Fix.** Level 1 runs that check too. A replica counts as a recipient if its own shard is still heard 1 s after the revocation.

**Test.** `FeatureLevel1RevocationTest`.

**Cost.** Such a revocation takes 10 s, and then fails.

## A recovery doubted running mirrors on the shards that do not vote

**Found by** a tester, which is a model, on real processes. One target was lost with the metadata, just after a detach. Groups with a running
mirror stayed unavailable, and their salvage lost every block.

**Cause.** M5 trusts a replica only if its shard has the revision of the last vote. One shard votes for each target, and the others got the
revision up to 2 s later.

**Fix.** Each vote request also sends the revision to the target's other shards, which do not store it.

**Rejected.** Counting the vote of any shard of the target: another shard may have been cut off and evicted alone.

**Test.** `test_running_mirrors_serve_after_a_recovery_that_follows_a_vote`.

**Cost.** A message of about 20 bytes to each shard for each vote.

## A second recovery deleted newer replicas

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Symptom.** A tester, which is a model, found this on real processes.
Release 1.0.0 ran a forced recovery on the former replicas of a group. After the upgrade the two current ones returned, with groups that proved the
metadata stale. A plain `recover-metadata` succeeded, the leader deleted them, and all 64 blocks read old data.

**Cause.** The recovery had no counterpart of the leader's [rule for unlisted margins](metadata.md#a-newer-replica-was-deleted-after-a-recovery-by-an-earlier-release), and chose the higher epoch.

**Fix.** The recovery is refused if an unlisted drive has a record within such a margin that has two replicas and shares none with the later record.
`--allow-missing-targets` overrides that, because the records of former replicas can look the same, and their drives may hold the only copies of other groups.

The first version needed a target list. The tester showed that none exists if the missed targets start together with the upgrade, so the stale metadata now replaces it.

**Limits.** Nothing lists the drives at feature level 1 if the metadata is lost again. An operator who passes the flag at once, for another absent target, gets no warning.
The check omits a record that shares a replica, which has later writes only if that replica was restored from an image.

**Cost.** After a recovery by an earlier release, a returning drive with such a former replica makes the flag necessary.

**Tests.** `MissedMarginTest`.
`KnownIssueOfMissedMargin` has the expected failures for the two limits that delete replicas.

## A second recovery forgot the targets that a forced one had missed

**Found by** a tester, which is a model, on real processes. The second recovery passed as complete, and `node fence` succeeded while the node
wrote to the missed targets.

**Cause.** The target list named the missed drives only while a group waited for them.

**Fix.** It also names them while the metadata may lack volumes, that is, until they return or until `cluster confirm-metadata`.

**Test.** `DivergedGroupTest.SecondRecoveryStillLacksTheMissedTargets`.

**Cost.** Until then, each recovery needs `--allow-missing-targets`.

## A slow commit fenced a writing attachment

### Symptom

A tester, which is a model, found it. While a metadata commit took over 400 ms, an attach without preemption took the
volume from a node that reached no manager but was writing.

### Cause

The manager counted queries to the targets when it queued them. They are sent only after the commit, so three unsent
queries proved silence.

### Fix

Targets return the time of the query that they answer. Silence counts only up to the last query that every running shard
has answered. A reply of an earlier release counts for the queries that were sent before it.

### Rejected

Stopping the manager's clock during commits would also delay failovers.

### Test

`tests/unit/client/silent_node_test.cpp`: `SlowCommitsFenceNoAttachmentThatTheTargetsHear`.

### Cost

An automatic fence starts one poll later: 0.2 s. Two optional fields.

## After an etcd stall, one dead member stopped all commits for 73 s

**Found by** a tester (a model), on real processes, in the fix for a [slow etcd](metadata.md#a-slow-or-full-etcd-left-no-leader).

**Symptom.** All members hung for 30 s. Two recovered, and the third was powered off. In 3 of 17 runs, no manager committed for up to 73 s.

**Cause.** The stall extended the timeout of each single request, and the managers waited for the dead member.

**Fix.** One request takes at most 8 s. The extension still applies to the retries as a whole. A first limit of 10 s left a pause of 11 s in
2 of 9 runs, which is longer than the IO timeout.

**Test.** `SilentEtcdMember.IsLeftBeforeTheTimeoutOfASlowEtcd`.

**Cost.** None.

## A slow or full etcd left no leader

**Found by** the developers, which are models, in a fault test. The manual listed it as a limit.

**Symptom.** With 1.5 s per sync, etcd kept committing, but the term ended after 5 s and the next began 24 s later. With 3 s, the next term
failed too. After etcd had reached its quota, no manager led until an operator ran `etcdctl`.

**Cause.** The timeouts grew only with completed writes, and the first slow one took longer than the initial timeout. etcd also fails a
request after about 5 s, although it may still apply it. Its quota alarm stays raised even if old revisions were the only cause.

**Fix.**
- While a member answers and reports no error, the time without progress counts as write latency. That does not apply while heartbeats
  succeed, so a [leader whose commits fail](metadata.md#a-leader-whose-commits-failed-won-every-election) still yields.
- A commit that has timed out is confirmed by a local read of its sequence.
- A standby measures the latency with writes of its own, so a dead leader's last value delays the takeover by at most 15 s.
- A slow commit does not count against a drive's 5 s for confirming an epoch. That had excluded healthy drives.
- On the alarm, each manager compacts etcd, defragments its members one at a time, and disarms it.

**Tests.** `SlowCommitTest`, `test_leader_stays_*` and `test_target_fails_over_after_the_history_has_filled_etcd`.

**Cost.** If etcd hangs in its drives, the leader steps down after 95 s instead of 5 s.

**Failed attempt.** With 1.5 s per sync and the recommended election timeout of 500 ms, the term was often lost. The leader now also stays
while a majority of the members runs without a leader, and a standby does not count silence during which its own writes fail. That keeps
the term for 95 s, but 5 of 12 runs still committed no failover within 120 s. `test_target_fails_over_with_etcd_syncs_above_its_election_timeout`
is the expected failure. With a timeout of 5 s every run passed, but etcd then needs over 5 s to replace a dead leader.

**Still open.** A failover needs two commits (E1). It took 18 s at 1.5 s per sync, and an etcd whose current keys exceed its quota commits
nothing. `test_leader_stays_and_fails_a_target_over_with_10_s_per_etcd_sync` and `test_target_fails_over_while_current_keys_exceed_the_quota`
are expected to fail. The second also shows that the failover follows by itself once keys are deleted.

No failover can precede its commit. A leader whose request is unanswered has the same state if etcd is slow, and if etcd has elected another
manager that it cannot reach. In the second history, that manager issues the same epoch number with other replicas. Numbers that were reserved
beforehand would not tell the next leader which replicas have served. So the group waits, and its IO fails at the timeout, without wrong data.
Only a second consensus among the targets could avoid that wait.

etcd does not count nested transactions towards its quota before it applies them. A commit can therefore exceed the quota by up to 1 MiB,
and the next heartbeat raises the alarm.

## A metadata recovery forgot a former replica that disconnected during its commit

- **Found by:** The simulator, in 1 of 6,000 seeds with selected faults, once its oracle no longer excused every block that is lost after replaced metadata.
- **Symptom:** A target crashed during the commits of `cluster recover-metadata`. A later salvage lost every block that only its former replica had.
- **Cause:** The recovery built the groups, committed once, and then listed the drives of the connected targets. The drive was then neither
  reported nor missed, so it had no record, and loading the group dropped its history.
- **Fix:** All records are encoded before the first commit.
- **Test:** `RecoveredSalvageTest.FormerReplicaThatCrashesDuringTheCommitStaysACompleteSource`.
- **Cost:** None.

## Successive forks stopped the library's event loop

**Found by** a tester, which is a model. A program forked workers for 12 s, and its shared attachment fenced itself. It was a regression from
the pause of the loop around a fork.

**Cause.** The loop waited on a flag that the next fork set again before the loop's thread had woken.

**Fix.** Each pause waits for its own end, and a fork begins only after the loop has left the previous pause.

**Test.** `IoContinuesDuringSuccessiveForks`.

**Cost.** A fork waits for one wake-up of the loop's thread.

## A target that died during a cluster's first vote blocked volume changes

**Symptom.** A developer, which is a model, saw `test_http_commands_act_once_across_a_failover_and_a_reused_name` fail in two full runs. It killed one of
five targets 20 ms after the first registrations, and `volume create` then asked for that target.

**Cause.** The first targets that store a revision become the voters, and the others join through a change that needs a majority of those. With
one or two first voters, the loss of one blocks that change. `cluster up` returned before it is complete.

**Fix.** `cluster up` waits until all targets of a new cluster are voters, which the status shows with `has_pending_voters`. Other new clusters keep the window.
No volume exists at that time.

**Withdrawn attempt.** The manager chose the first voters only once all reachable targets had voted. That changes the schedule of every simulator run, and seed 14479
then ended in a wait for a proof after a metadata recovery, which was not traced.

**Cost.** `cluster up` takes one or two more status requests.

**Test.** `FirstVoteTest` checks the status field, and `KnownIssueOfFirstVote` is the expected failure for the window. Only the cluster test above, which depends on the
race, covers the wait of `cluster up`.

## A revoked credential deposed the leader

### Symptom

A tester, which is a model, found it. Each `Hello` with a high term from a revoked target ended the leader's term.

### Cause

`Hello` was exempt from the revocation check.

### Fix

The claim stays with its connection, and counts only once the revocations are loaded and do not list the credential.

### Rejected

A check on arrival alone. Between two terms the manager has no list, so repeated claims would still end each term during its load.

### Test

`tests/cluster/test_manager_election.py`.

### Cost

A manager whose store has lost the terms loads the metadata once more.

## A late node ignored the leader after a metadata recovery

### Symptom

A tester, which is a model, found it. A node that reconnected over 10 s after the manager's start never attached again.

### Cause

The new store issued terms from 1, and only the node remembered a higher one. Managers do not trust its claim.

### Fix

Each recovery raises the generation of all ids, which the drives keep. A leader's term now exceeds the generation times
1,000,000,000.

### Rejected

Trusting nodes' terms, with which any node could depose the leader.

### Test

`NodeThatReturnsLateFollowsTheRecoveredLeader`.

### Cost

One more term after a recovery, and long term numbers.

## A salvage lost a whole group because a node knew an unused epoch

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

- **Found by:** The simulator, in seeds 9400048310, 10000076431 and 9500027620 (`--destroy-data`) at b494ea7d. It was not run on real processes.
- **Symptom:** The manager published an epoch, the metadata was lost before a replica stored that activation, and one replica was destroyed. After
  `recover-metadata` the group waited for a salvage, which marked every block as lost although the other replica was intact.
- **Cause:** A node's later epoch disputed the record until every replica had registered (R5), and the destroyed one never did.
- **Wrong guess:** That the oracle was too strict, because the product followed R5. A review, also by a model, rejected that change.
- **Fix:** The dispute also ends if an `in_sync` replica has installed exactly that epoch and never activated it, and has stayed up or has its
  counter or a confirmation. Each IO needs all replicas (C1), so that epoch answered none. M4 and M5 decide about later epochs, as without a node.
- **Tests:** `UnactivatedEpochTest`. The three seeds pass without a salvage. The model has no node that knows an epoch, so it does not cover this rule.
- **Cost:** A false confirmation of a drive that was restored to just after that install now also returns old data while its mirror is absent.
- **Open:** A drive stores only its last install. After a later proposal it no longer shows that it belonged to the disputed epoch, so the salvage still loses
  the group (seeds 10300030838, 10500031570 and 10500075158). `KnownIssueOfUnactivatedEpoch` is expected to fail.
- **Failed attempt:** A new stored field of `ReplicaReport` held the first of a replica's consecutive installs, and such installs ended the dispute. The seeds passed, but a
  stricter unit test showed that the group still did not serve. The change was not kept.
- **Second fix:** In seed 20000030337 the unused epoch ended a rebuild, and the source was destroyed. The recovered record listed the finished copy as `syncing`,
  so its install did not end the dispute. C1 includes `syncing` replicas, so the install of any member now counts. The seed and `DisputedPromotionTest` pass.

## Volume records of two histories

Four defects were suspected from reading the recovery code, and all four reproduce on real processes. The tests are in
`tests/cluster/metadata/test_forked_volume_records.py`, and the first in `test_partly_forked_volume.py`.

| Defect | Cause | State |
|---|---|---|
| After `--set-aside`, a volume with one forked and one unforked group reads blocks of both histories. | The choice is per group, and the unforked group has only the writes of the side that served it. | Expected failure. A refusal would make the other history of the forked groups unreadable. |
| An unknown volume is restored and reads zeros, after a drain has moved its groups to the second drives of the shards with its diverged replicas. That also happens after `delete-diverged-replicas`, when the status advises the recovery. | `has_replica_without` and `ForkedVolumes` take a shard's descriptor as proof that each of its replicas has the blocks. | Expected failure. The inventory has to name the replicas that hold each volume. |
| The range of a set-aside resize reads zeros after a drain and a switch back. | `set_aside_unused_groups` protects only the groups that no recovered volume uses. A copy of a shared group follows the chosen record, which lacks the extent. | Expected failure. Blocking those copies would stop the rebuilds of the other volumes. |
| After a restore of the metadata and both of its targets, a new volume got volume id 1 and group 1 in epoch 1, like a volume on two newer, absent targets. When they returned, `recover-metadata` reported one volume, and the replicas of the other were deleted. | Both ids are counters in the metadata. Neither group record has an epoch gap, so each passes for an ancestor of the other. | Partly fixed: the recovery refuses two volume UUIDs with one id. |

The refusal needs both descriptors. If the new volume has been deleted, its recorded deletion also deletes the absent one (expected failure).
Equal group ids from a resize in either history are not detected either; that was not run. A complete fix needs ids that restored metadata cannot issue again.

## A replica that rejoined while its volume was unknown returned old data

- **Found by:** Reading the code. The test is in `tests/cluster/metadata/test_foreign_metadata.py`.
- **Cause:** A copy skips unknown volumes. A new replica records that in the volume's descriptor, but a former one did not, so a recovery trusted its old blocks.
- **Invariant:** A copy completes only after it has included every volume of which the replica counts as a holder.
- **Fix:** The copy waits while the replica holds an unknown volume, and then adds the segments that it has not included. A recovery does not restore
  the finished copies in the groups of a volume that was unknown; that part has no test.
- **Wrong guess:** That fix alone failed the test: a group with no known volume took any drive as `in_sync`, without a copy. Such a group now waits
  instead of adding a drive whose shard has an unknown volume. The test covers this path; the wait of a copy has no directed test.
- **Rejected:** Excluding the rejoining replica like a new one. One restart of a target would then make the volume unrecoverable.
- **Cost:** The group lacks one complete copy until the operator restores or deletes the volume. A copy also compares the volumes that were created during it.

## A merge or salvage skipped an unknown volume

- **Found by:** Reading the code. `tests/cluster/metadata/test_unknown_volumes.py` reproduced three paths, each with old data after `cluster recover-metadata`:
  a merge with a restored image, a salvage from a former replica, and a group with no known volume, which took the image as `in_sync` without a merge.
- **Invariant:** The one of the entry above, for every pass: a copy, merge or salvage completes only after it has included every volume that its replica holds.
- **Fix:** A merge or salvage waits before its pass, and repeats it if a volume became unknown meanwhile. An empty group waits unless each possible holder
  has stayed up as a complete replica of a serving epoch.
- **Rejected:** A wait in the manager for all groups of a shard with an unknown volume: only the target knows the groups of that volume, so it would stop
  unrelated ones. Excluding the replica instead would make the volume unrecoverable after one power loss.
- **Wrong guess:** The first salvage test had spare targets. A blank replacement was promoted, and the recovery rightly left the volume unknown.
- **Cost:** The known volumes of such a group are unavailable after a restart of all its replicas, until the operator restores or deletes the unknown one.
