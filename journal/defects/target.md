# Defects: the target and its drives

## A drive that was busy for 10 s at a start stayed failed

### Symptom

A tester, which is a model, showed it on real processes. A target was killed and restarted during a 13 s stall of its
drive.

### Cause

The requests of the dead process held the drive, and the open was never retried after 10 s.

### Fix

It is retried every second. So is a block device that appears after the start.

### Tests

`test_drive_that_is_busy_at_the_start_opens_later`.

### Cost and limits

A file that appears later still needs a reload, because `drive replace` may be about to format it.

## A closed drive file stayed locked for a moment

**Found by** CI, in `DriveTest.PreallocatedFileKeepsItsSpace`.

**Symptom.** An open that directly followed a close failed with "in use by another process": in 7 of 3,000 runs on a loaded machine.
A target retries a busy drive, so it lost only time.

**Cause.** The lock ended with the last reference to the open file. A request that a worker thread of io_uring has run can hold one after its completion.

**Fix.** The last owner of the descriptor unlocks it explicitly. A cancelled request is such an owner, so a hung write still holds the lock.
The same 3,000 runs then passed.

**Limits.** The claim of a block device has no such call, and ends with the last reference.

**Test.** `DriveTest.ClosedDriveIsUnlockedWhileTheKernelRefersToItsFile`.

**Cost.** One system call for each close.

## A corrupt reply made writes skip a replica

**Found by** a tester, which is a model. With `--no-encrypt`, one flipped bit in a "stale epoch" reply removed a replica from the
group record. The node acknowledged writes without that replica, and other nodes read old data. A flipped epoch stopped its IO for good.

**Cause.** Only headers, runs and block data had a checksum. Group records, error messages and the digests of a copy had none.

**Fix.** The header of a reply without runs has the CRC32C of its data, in a field that was reserved. A mismatch closes the connection,
and the request is sent again. Replies of earlier releases stay unchecked.

**Test.** `CorruptMessageTest.CorruptGroupRecordIsNotAdopted`.

**Cost.** One checksum per error or digest reply.

## Deep queues of partial writes timed out on a healthy cluster

A tester, a model, submitted 2,048 partial writes to one block and then 2,048 to another. Up to 3,212 timed out, the last after 17.6 s.

**Cause.** Each release of a local block lock checked every waiter of its block against all earlier locks, from the start of the list. Each
check passed all the other block's waiters, so the total was cubic.

**Fix.** A waiter remembers the last earlier lock that conflicts, and continues its search from there when that one is released. The order of
the grants is unchanged. The tester's writes now take 0.2 s.

**Cost.** One pointer per lock. The total is still quadratic in the queue's depth, which is at most 4,096 requests.

**Test.** `LocalBlockLocksTest.WaitersOfOneBlockDoNotSlowThoseOfAnother`.

## A drive that was added to a stopping target got replicas

**Found by** a tester, which is a model. The target had been reported as ready to stop.

**Cause.** A prepared stop marked only the drives that the target had then.

**Fix.** A new drive inherits the mark if all other drives of that process have it. A drain is not inherited, because `drive replace` adds
a drive beside a draining one.

**Test.** `PreparedStopTest.DriveThatIsAddedToAStoppingTargetGetsNoReplica`.

**Cost.** None.

## A manager without its metadata allowed the format of a last copy

**Found by** a tester, which is a model. A reinstalled manager saw one blank target and reported `ok`, so `drive format --force` erased the stopped ones.

**Cause.** The guard distrusted only metadata with no target at all.

**Fix.** It also refuses if the manager knows neither a volume nor the drive's target. That alone missed metadata in which volumes had been
created anew. So the command also reads the records of an unlisted drive, through a wrapper that discards the writes of the store's recovery.
It refuses if they have another history id, or, without such ids, if the manager knows none of the drive's volume UUIDs.

**Tests.** `test_manager_without_metadata_beside_a_blank_target_confirms_no_format` and `test_format_is_refused_for_a_drive_of_the_lost_history`.

**Cost.** In a cluster without volumes, the drive of a removed target needs `--skip-last-copy-check`. So does a removed drive of
release 1.0.0 whose volumes were all deleted. The check takes as long as opening the drive.

## `drive format --force` formatted a drive that another target had open

**Found by** a tester, which is a model. With one target's configuration and a second path to the drive of another running target, the command
destroyed that copy and exited with status 0. Release 7ba0b0d does the same.

**Cause**, from the code. The command checks only the drives of its own configuration. Only a target acquires a `LeasedDrive`.

**Fix.** If a target has ever leased the drive, the command writes a takeover request, and refuses if an owner erases it within 3 s.

**Cost.** Such a format takes 3 s longer. An owner that is paused for that long, or runs an earlier release, is not detected.

**Test.** `test_format_refuses_a_second_path_to_the_drive_of_another_target`.

## `drive format --force` erased an open drive through a second path

### Symptom

A tester, which is a model, showed it on real processes. The command exited 0 on both mirrors in turn, at health `ok`.

### Cause

It took its own exclusive open as proof that no target used the medium.

### Fix

It writes a random number to an unused block, and reads that block through each other path in `drives`. A match refuses
the command, also with `--skip-last-copy-check`. Comparing UUIDs would also have refused clones, which the operator is
told to format.

### Tests

`test_format_refuses_a_second_path_and_accepts_a_copy`.

### Cost and limits

Up to 5 s if a listed drive is hung. For a drive of another target, only the manager's last-copy check applies.

## A target with over 64 MiB of volume states never served again

### Symptom

A tester, which is a model, found it. With 1,200 volumes of 1,024 allowed nodes each, restarted targets disconnected in a loop.

### Cause

All states for a shard went in one control message. So did a shard's inventory for a metadata recovery. Once they were split, the
messages were still queued at once, and a connection with over 256 MiB queued is closed.

### Fix

The manager sends states in messages of about 16 MiB before the rest of the update, and a target splits its inventory at 32 MiB. Each
part waits until the send queue has space. The wait does not count against the drives' confirmations.

### Test

`tests/cluster/test_large_volume_states.py` and `VolumeBacklogTest`. With `VOLUME_COUNT = 4300` and 8 GiB drives, which is 277 MiB of
states, the first takes 150 s. It passed once at that size.

### Cost

A shard's epoch changes and votes wait behind its unsent states.

## A lease that failed for lack of space left the drive hung

**Found by** a model, by reading, and shown on the simulated environment.

**Symptom.** The request slot was unreadable or held a takeover request, and a full copy-on-write file system refused its rewrite. The drive stayed hung and
asked for space, also after there was some.

**Cause.** The lease kept that `kNoSpace` as its permanent failure, and `SpaceAwaitingDrive` repeats every write that gets this code.

**Fix.** The failure is an IO error, so the drive fails, as after any other error of that write.

**Test.** `LeasedDriveTest.NoSpaceForTheLeaseEndsAWrite`.

**Cost.** None. Such a drive needed a restart before too.

## Light writes took seconds at the start of a flood

**Found by** the flood test on real processes, where the cause had stayed unknown.

**Cause.** Logging each wait showed under 100 ms in the fair queue, and up to 1.2 s in the store. The test's drives allow a burst, as the cache of an SSD
does. During it the store's window grew to 12 MiB, which was then 100 ms of work. When the drive slowed down, each completion shrank the window by only
half of its size, so the backlog was partly refilled.

**Wrong guesses.** The connections' memory limit and the volumes' credit ([overload.md](../decisions/overload.md)); and that the light volume exceeded its share.

**Fix.** The window exceeds 4 MiB only while requests take under 20 ms, or 2.5 commits. A slow completion cuts it at once to what would have taken 200 ms.

**Tests.** `FairQueueTest`, and `test_light_writes_get_their_share_from_the_start_of_a_flood`, whose longest stall was 327 to 525 ms in four runs.

**Cost.** A drive that needs over 20 ms for 4 MiB keeps that window. What the store already has when a drive slows down still delays other requests.

## A paused target kept using a drive that had been formatted

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a model, by reading, and shown on real processes.

**Symptom.** `drive format --force` [misses a paused owner](target.md#drive-format---force-formatted-a-drive-that-another-target-had-open) behind another path. When the owner continued, it wrote to the new
drive and acknowledged those writes, although the rest of its log was gone.

**Cause.** A format erases the slots of the lease, and the owner took that for zeroed sectors and rewrote them.

**Fix.** An owner that finds its slot erased reads the superblock, in each renewal until one is intact. Another UUID fails the drive.
A blank medium does not, because the scrub repairs zeroed superblocks.

**Tests.** `test_paused_target_fails_its_drive_after_a_format_through_a_second_path`, `LeasedDriveTest.PausedOwnerNoticesAFormat`,
`OwnerNoticesAFormatThatItHasSeenUnfinished` and `ZeroedSectorsAreNoFormat`.

**Cost.** A read of 128 KiB after a slot was erased.

**Open.** The command still destroys the copy of a paused owner (`KnownIssueOfLeases.FormatDetectsAPausedOwner`). The owner's host lock cannot decide that,
because a clone, which the operator is told to format, has the same nonce.

## A reload dropped drives whose paths a command had made relative

**Symptom.** A tester, which is a model, ran a target with a relative `--config` and absolute drive paths. After `drive add` and SIGHUP, the status listed each
healthy drive a second time, as `failed`. The target closed the drives once a pause had removed their replicas. No data was lost.

**Cause.** A command that edits `drives` saves files beside the configuration by their names. The reload recognized the absolute form of a relative path, but
not the reverse, so it took each drive for a new one and the old entry for a removed one.

**Wrong guess.** That seemed to be all. The script still failed, because `cluster status` of a local cluster also added an `unknown` row for a drive that was
reported by a relative path.

**Fix.** The reload compares the absolute forms of both paths, and the status recognizes the relative one. Symbolic links are not resolved, because a link can
move to another device: a replacement often gets the device name of its predecessor and is listed by a link, and `drive remove` would then not find its entry.
So a drive whose entry is changed to a link still needs a restart (`test_reload_keeps_a_drive_whose_path_became_a_link`, expected to fail).

**Cost.** None.

**Test.** `test_reload_keeps_a_drive_whose_absolute_path_became_relative`.

## A reload beside a hung drive blocked the shard

### Symptom

A tester, which is a model, showed it on real processes. After SIGHUP the healthy drive of the shard went down too.

### Cause

A reload opens every listed path, and called `lseek(SEEK_HOLE)` before it found the file locked. ext4 waits for the hung
IO there.

### Fix

The lock comes first.

### Tests

`test_stalled_file_system_blocks_neither_the_shard_nor_its_reload[ext4-False]`.

### Cost and limits

A file system whose `open` itself hangs, such as NFS, would still block a reload.

## A drive replacement ended a target of release 1.0.0

**Symptom.** A tester, which is a model, found this on real processes.
With an upgraded manager, `drive replace` sent SIGHUP to a target of release 1.0.0, which exited and stayed down.

**Cause.** `apply_drive_list` recognized that release by an empty version, but a newer manager reports `1.0.0` for it. `drive remove` shares the code.

**Fix.** Both values select a restart.

**Cost.** Commit 7ba0b0d reports the same version, so its targets are restarted too, which needs `--exec` outside a local cluster.

**Test.** `test_replacement_restarts_a_target_of_an_earlier_release_under_an_upgraded_manager`.

## A second process of one target bypassed the lease of a drive

### Symptom

A tester, which is a model, showed it on real processes.
The process had the target's credential, another `RUNTIME_DIRECTORY` and a second path to the drive. It overwrote the owner's log.

### Cause

The [lease](store.md#a-second-path-to-a-drive-overwrote-its-log) identified an owner by its name and host. The second process could not see the owner's
lock, so it opened the drive as after a restart.

### Fix

The owner's identity includes the device and inode of its lock directory. A process with another directory requests a takeover,
which a running owner refuses.

### Tests

`test_second_process_of_a_target_with_other_host_locks_is_refused`.

### Cost and limits

A start with a new lock directory, as after a reboot or in a new container, can take 3 s longer. Two processes with one name are
still not distinguished if neither has a lock directory, or if their hosts have equal IDs and equal device and inode numbers.

## A drive's lease turned slow reads into failed writes

### Symptom

A tester, which is a model, showed it on real processes.
With 1.4 s for each IO, drives were reported as hung, and writes failed after 10 s.

### Cause

A renewal of the [lease](store.md#a-second-path-to-a-drive-overwrote-its-log) made two reads in turn, so the lease had expired when it was granted.
Each drive write waited for a renewal, and the store counted the wait as one outstanding IO.

### Fix

The owner keeps its own nonce in the request slot, which every takeover overwrites. One read therefore proves ownership, and a
slow drive gets no second read. The next renewal starts early enough to complete within the lease, if it can.
A first attempt issued both reads concurrently. Writes still failed on the test's drive, which seems to run one IO at a time.

The wait for a renewal and the write still counted as one IO, so a drive was hung from about 1.7 s for each. The end of such a wait now counts as progress.

### Tests

`test_slow_drive_renews_its_lease_with_one_read` and `SlowLeasedDrive.IsHungOnlyIfItCompletesNoIo`.

### Cost and limits

One more durable write for each opening. From 1 s for each read, one read of the lease is always outstanding, and writes wait for
renewals. On a device that runs one IO at a time, an IO that queues behind that read can still take over 3 s
(`KnownIssueOfSlowDrives`). In a simulation that began at 1 s for each IO, where some writes took 13 s. A later report would only delay the failover, so the rule stays.

## A standby took over inside the leader's lease

**Found by** a tester (a model), on real processes, in the fix for a [slow etcd](metadata.md#a-slow-or-full-etcd-left-no-leader).

**Symptom.** The leader was cut from etcd just as etcd became fast again. A standby led after 1.4 s, and the old leader answered queries with
outdated metadata for 14 s.

**Cause.** The lease included the extension that the leader had published. The standby replaced that with its own measurement.

**Fix.** The lease includes at most 15 s of the extension, and a standby always waits for that part.

**Test.** `test_standby_waits_for_the_published_lease_although_etcd_is_fast`.

**Cost.** Such a takeover takes up to 16 s, as it did before that fix.

## An unreadable sector of a drive's lease was never rewritten

### Symptom

A tester, which is a model, showed it on real processes.
Each read of the sector failed after 3.5 s. The drive alternated between hung and up, and writes failed.

### Cause

The [lease](store.md#a-second-path-to-a-drive-overwrote-its-log) rewrote a slot only after a successful read, and each drive write waited for a renewal.

### Fix

A renewal rewrites an unreadable slot if the other slot shows no other target. If the owner slot is unreadable and another
target has requested a takeover, the drive fails.

With both slots unreadable, the owner at first extended its lease, and a second target skipped its takeover request, so both wrote. The second
now makes that request, and refuses the drive if it cannot. The owner delays its writes, rewrites the request slot, and gives a new owner 3 s to erase it.

### Tests

`test_unreadable_lease_sector_is_rewritten` and `LeasedDriveTest`.

### Cost and limits

Writes wait for the first failed read, so a very slow failure makes the drive hung once. While both slots stay unreadable, the drive is hung.

## A write followed a stalled renewal of the drive's lease

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a model, by reading, and shown on the simulated environment.

**Symptom.** A write waited for a renewal of the [lease](store.md#a-second-path-to-a-drive-overwrote-its-log). The owner paused after the renewal's read, another target
took the drive over, and the write then replaced that target's data.

**Cause.** The write did not check that the renewal had ended in time. That was meant for slow drives, whose lease has always expired when it is granted.

**Fix.** If the renewal began 3 s ago or more, which a takeover needs, the write waits for one more. An unlimited number was rejected: a drive
with such slow reads, which may be the last copy, would accept no epoch.

**Tests.** `LeasedDriveTest.WriteThatAwaitsAStalledRenewalNoticesATakeover` and `WriteCompletesIfEveryRenewalOutlastsATakeover`.

**Cost.** One more read after a stall. On a simulated device that runs one IO at a time in 1.4 s, some writes take 8.4 s instead of 7 s.

**Open.** A write that stalls after the check, or in both renewals, still lands after a takeover (`KnownIssueOfLeases.SubmittedWriteDoesNotFollowATakeover`).
Only the device could refuse it, with a persistent reservation. A check before the acknowledgement was not added, because the medium has changed by then.

## A `volume_id` of 0 skipped the check

**Symptom.** A tester, which is a model, suspected it, and a test on real processes confirmed it.
`DELETE /v1/volumes/NAME` with `"volume_id": 0`, as from an unset variable, deleted whichever volume had the name.

**Cause.** The parsed request does not distinguish 0 from an absent field. The [fix for null](operations.md#a-null-widened-an-api-request) covered only `drive`.

**Fix.** A change with an explicit `volume_id` of 0 gets status 400.

**Cost.** A client that sends 0 for an unset id must omit it.

**Test.** `test_api_refuses_a_missing_value_that_would_widen_a_request`.

## A drive's burst still grew the window to 14 MiB

**Found by** `test_light_writes_get_their_share_from_the_start_of_a_flood`, with 1,135 ms against a limit of 1,000.

**Cause.** Every request under 20 ms grew the window, also the last ones of a commit whose others took 45 ms. In 31 traced runs, the drives' burst raised the largest
window to between 5 and 14 MiB. A light request then waited until that had drained, for about 75 ms per MiB. The longest stalls were 192 to 997 ms; the three over
900 ms had windows over 12 MiB. The commit that exposed this was not bisected.

**Wrong guess.** That the two writes of a commit inflate the base commit latency. It stayed under 2 ms while the window grew.

**Fix.** The window exceeds 4 MiB only after 64 MiB of consecutive fast requests beside a backlog.

**Tests.** `FairQueueTest`, and the flood test.

**Cost.** By calculation, a drive of 2 GB/s starts to grow its window 35 ms later. One whose burst is longer and uniformly fast can still slow down with 32 MiB in its store.
