# Defects: the block store

## Bad reads while a drive opened lost its last commit, or kept it closed

A tester, which is a model, suspected both from the code, and unit tests confirmed them.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A few bad reads of the last log record | Opening read it again only once before it rewrote or erased it. | Up to four more reads, as for other blocks. | `SeveralBadReadsOfTheLastCommitAtAStartLoseNothing` |
| Over 32 KiB of unreadable, unused space in a log zone | Any such area counted as a failed drive. | It counts only if the drive's first sector is unreadable too. | `LargeUnusedAreaInTheLogHasNoEffect` |

A large area over the end of the log can hide several records, which opening would drop. It still refuses that drive and
writes nothing (`LargeAreaOverTheLastRecordsIsNotOverwritten`).

### Cost and limits

Opening makes about two failed reads for each bad sector. A fault that outlasts the retries still makes the last commit
torn or unknown on that replica.

## With `buffered_io` on btrfs, a stalled drive blocked the shard

### Symptom

A tester, which is a model, showed it on real processes. The healthy drive of the shard went down too.

### Cause

btrfs syncs a buffered `RWF_DSYNC` write inside `io_uring_enter`.

### Fix

Buffered writes are submitted with `IOSQE_ASYNC`. So are reads that bypass the cache: the periodic reads of a
[drive's lease](store.md#a-second-path-to-a-drive-overwrote-its-log) brought the stall back, because they waited for the inode lock of the stalled sync.

### Tests

`test_stalled_file_system_blocks_neither_the_shard_nor_its_reload[btrfs-True]`.

### Cost and limits

Each buffered write, and each read of the scrub, the lease or an opening, goes through a kernel worker.

## A torn commit passed its checksums

### Symptom

A tester, which is a model, showed it on real processes. The application's pages ended with their own CRC32C. After one
power loss, reads returned stale pages of another volume.

### Cause

All such pages have the same CRC32C, so the previous content of a reused log zone passed as the data of the torn record.
Another initial value would not help, because a CRC is linear.

### Fix

Each log record also holds a 32-bit hash of each block, derived from a CRC-64, in entries that earlier releases ignore.
Opening checks both for the last record. It also reads a damaged end of the log twice before it acts on it.

Reads, the scrub and evacuation at first used only the CRC32C, and missed a drive that drops or misdirects a completed
write of such a page. They now check the hash too, which the overlay, the zone summaries and the map pages keep.

XORing each block with a function of its version would have needed no space, but no earlier release could read it.
One hash for the whole record would have fitted in its padding, but cannot tell which blocks are intact.

### Tests

`CollidingChecksums.EachStaleBlockOfTheLastCommitIsTorn`, `MisdirectedWriteTest` and
`TransientFaultTest.OneBadReadOfTheLastCommitAtAStartLosesNothing`.

### Cost and limits

One CRC-64 and 6 bytes of log for each written block. The entries of 9 blocks no longer fit in one sector.

One CRC-64 for each block that is read or moved. A map page holds 113 extents instead of 128, and an extent takes 40 bytes
of memory instead of 32. Blocks that an earlier release has checkpointed have no hash until they are written again.

## Scattered corrupt blocks made overwrites fail for lack of space

### Symptom

A tester, which is a model, flipped a bit in every 100th block of one mirror that was 64% full. After about 3,000
overwrites of other blocks, each got "no space". The fix for
[evacuation of unreadable blocks](store.md#evacuation-replaced-unreadable-blocks-with-zeros) had introduced this.

### Cause

Evacuation retained the zone of each such block, and did not mark the block, so nothing restored it.

### Fix

Evacuation marks the block. That alone is too slow: repairs can start seconds later, and need free space themselves. So
its zone becomes a slot zone, whose other slots take moved blocks. A first fix limited the retained zones, and beyond the limit
moved a block that read the same wrong bytes twice. That lost a last copy to a transient fault, and did not help with read errors.

A zone is still retained if the log cannot spare it.
The repair of a retained block may use the space reserved for discards. At first it still failed, because evacuation had
taken that space; evacuation now leaves it while many zones are retained.

On a drive over about 95% full, the exchange of a retained zone for a slot zone never begins, because there are no holes for that zone's blocks.
That is open.

**What failed.** The retained zone became a slot zone first, and a later evacuation was to return a zone to the log. A tester, a model, then restarted full
mirrors with 4% corrupt blocks: in 5 of 32 runs a drive ran out of log space and no longer opened. That is worse than failed overwrites, so the change is undone.
`RecurringCorruptionTest.FullDriveKeepsLogSpaceForRecords` failed with that change, until the fix below. It corrupts another 4% before each restart, because in the store alone a single corruption
did not show the failure.

The undone change was [not the only cause](store.md#a-full-corrupt-drive-had-no-log-space-for-records-and-did-not-open).

### Tests

`EvacuationDamageTest` and `ExhaustedZonesTest`.

### Cost and limits

An unaligned damaged block takes 8 KiB, and a sparse file keeps its zone until that is empty. In a sweep of 108 small drives, 90 to 100% full, with
2 to 33% of their blocks corrupt, overwrites failed on 33, and on 10 with the undone change. On a full file system they failed
in 78 and 37 of 108 cases; that sweep had no control without corruption.

## A full, corrupt drive had no log space for records, and did not open

**Found by** a tester, which is a model, on real processes, and by a model's sweep of the store.

**Symptom.** A full drive with 10 to 45% corrupt blocks was restarted a few times under load. It then could not store a record, which an epoch, an opening and a deletion need.
Blocks whose only intact copy it held were lost.

**Causes**, both traced. Repairs put data into the last log zones, which evacuation could not free, until no zone was free. Or damage marks raised the bound of
a checkpoint by more than the one zone that is kept for records, so that a record could not start a zone although several were free.

**Fix.** While any block is marked, a write with data leaves two zones free, or three if it replaces no damaged block. Records then alternate between zones without data,
which each checkpoint frees. A record that would otherwise fail needs the space of only one checkpoint, not two. Larger margins for all drives were rejected, because
they would change what fits on intact drives that are already full.

**Second fix.** A tester still lost a drive in 2 of 9 runs with 45% corrupt blocks: the marks had also taken the space of the second checkpoint. A checkpoint now saves marks
of at most 1/64 of the log reserve, about 5% of the blocks. A restart forgets the others until they are read, as a crash always could (`RecordsFitAfterAllBlocksAreCorrupt`).

**Regression.** A tester, a model, showed that the extra zone failed all overwrites of a small sparse file on a full file system, after one corrupt block.
The rule no longer applies to a file that cannot grow (`SmallSparseFile`).

**Tests.** `RecurringCorruptionTest.OverwrittenDriveKeepsAFreeZoneForRecords` and `RecordsAndDeletionsFitAfterDamageMarksHaveTakenTheMargins`.

**Cost.** Writes of a damaged, full drive fail one zone earlier. In that state each record waits for two checkpoints.

**Open.** The drive stays up, but may refuse all overwrites and repairs, and so the reads that need one. A tester also saw unreadable blocks after both mirrors were
corrupted by 25% or more, in disjoint blocks. [A rejoin had dropped most of their intact copies](recovery.md#the-rejoin-of-a-full-mirror-drops-the-last-intact-copy-of-a-block).

## Discards of unwritten ranges filled drives

### Symptom

A tester, which is a model, discarded an empty volume of 16 TiB on drives of 32 MiB. The discard failed with "no space", and
so did a write to another volume.

### Cause

A discard must keep its version, or a delayed older write would replace it. Each segment of 2 GiB took a map page for that,
and the space budget reserved a second one.

### Fix

In drive format 2, a segment that has only a few extents of zeros keeps them in its leaves, and has no page.

### Tests

`test_discard_of_an_empty_thin_volume_fits` and `InlineLeafTest`.

### Cost and limits

Such a segment still counts as about 220 bytes, and 160 for each extent.

## The library crashed after the program shut spdlog down

### Symptom

A tester, which is a model, found it. After `spdlog::drop_all()`, the library's next warning caused SIGSEGV.

### Cause

The library logged through the default logger of the registry that it shares with the program.

### Fix

The library has a logger outside the registry. It forwards each message to the program's default logger if there is one
with a name.

### Test

`tests/cluster/test_library_host.py`: `LogsAfterTheProgramDropsItsLogger`.

### Cost

The program's logger gets no debug messages. The library no longer replaces spdlog's built-in default logger.

## Dropped settles made a salvage lose old blocks

### Symptom

A tester, which is a model, showed it on real processes. Blocks that were written 10 s before a clean stop were listed
as lost by a salvage from that drive.

### Cause

The log dropped a settle that needed a new zone, and only the next checkpoint stored it. A seal did not commit pending
settles either.

### Fix

A settle takes a new zone if one is free, and otherwise starts a checkpoint. A seal waits for both.

### Tests

`LogBoundary.SettleInAFullZoneIsDurable` and `TargetTest.SealFollowsTheCommitOfAllSettles`.

### Cost and limits

One more commit before a seal. An idle node still sends its settles after 250 to 500 ms.

## Evacuation replaced unreadable blocks with zeros

### Symptom

A tester, which is a model, made the reads of a last copy fail for 4 s under writes. About 20 blocks whose sectors were
intact stayed unreadable. The fix for [unreadable areas](store.md#an-unreadable-area-failed-the-last-copy-of-a-whole-drive) had exposed this.

### Cause

Evacuation wrote zeros for a block that five reads could not verify, and the checkpoint freed its zone.

### Fix

The new map page is pointed back at the source before it is installed, and the zone stays allocated with only that block
live. Later checkpoints try again, without counting on the zone's space. A drive that is
[nearly all unreadable](recovery.md#a-drive-that-failed-every-data-read-stayed-in_sync) fails before it can commit a checkpoint.

### Tests

`TransientFaultTest.EvacuationKeepsABlockThatItCannotRead`.

### Cost and limits

Each such block at first held up to 1 MiB until it was restored or overwritten, which
[exhausted the free zones](store.md#scattered-corrupt-blocks-made-overwrites-fail-for-lack-of-space) even beside an intact mirror.

## A full btrfs failed the drives

### Symptom

A tester, which is a model, showed it on real processes. Writes got EIO in place of "no space", and reads failed too.

### Cause

With copy-on-write, `fallocate` reserves no space for overwrites.

### Fix

A drive file on btrfs that has no data is marked `NOCOW` when it is opened.

That left ZFS, older btrfs files, snapshots and reflinks. A file of the first two kinds now stops growing while its overwrites still fit, so
clients get "no space". If something else takes that space, a refused write is repeated: the drive is reported as hung, and continues by itself once
there is space. With buffered IO the refused write could consume the writeback error of an earlier one, so syncs use a descriptor of their own.
A reserve file was rejected, because overwrites of shared extents would use it up at once.

### Tests

`test_drive_that_fills_its_file_system_serves_and_restarts[btrfs]`, `test_full_file_system_does_not_fail_a_copy_on_write_file` and
`test_copy_on_write.py`. ZFS was not tested.

### Cost and limits

btrfs keeps no checksums for a `NOCOW` file; the store has its own. Another file leaves a quarter of its file system free, at most 1 GiB. A waiting drive
serves no reads either, and a sync that fails for lack of space still fails the drive. Without any space the drive can store no epoch, so it cannot stay in its groups
(`test_drive_with_a_reflink_is_not_hung_on_a_full_file_system`).

## A drive that had filled its XFS never opened again

### Symptom

A tester, which is a model, showed it on real processes. After "no space" and a planned restart, both drives were
failed.

### Cause

An opened store allocates each free zone again, and a full XFS refuses that even for an allocated range.

### Fix

After `ENOSPC`, `FIEMAP` shows whether the range has space of its own.

### Tests

`test_drive_that_fills_its_file_system_serves_and_restarts[xfs]`.

### Cost and limits

One query on a helper thread for each refused allocation.

## A resize exposed lost blocks that were never listed

### Symptom

A tester, which is a model, showed it on real processes. After a salvage and a complete rewrite, a resize added 32
blocks that failed reads.

### Cause

Salvage marked whole segments, with the padding beyond the end of the volume.

### Fix

The padding gets zeros with the version of the marks.

### Tests

`test_salvage_lists_its_lost_blocks_and_a_resize_adds_none`.

### Cost and limits

If a forced metadata recovery has lost a resize, and a later one restores it after a salvage, the part of the last
stripe that was padding reads as zeros and not as lost.

## `NO_HOLE` allocated nothing after an unconfirmed trim

**Found by** a tester, which is a model.

**Symptom.** On a shared volume, a write-zeroes with `NO_HOLE` succeeded and allocated no block.

**Cause.** Both commands had the same record, so the request counted as a resend of the trim, and a compare-and-write of zeros allocates nothing.

**Fix.** The record's checksum tells the two apart; 0, as earlier releases saved it, matches both. The compare-and-write of a repeated `NO_HOLE` allocates.

**Test.** `test_no_hole_allocates_a_range_with_an_unconfirmed_discard` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None.

## Overwrites fail once new data has filled the file system

**Found by** a tester, which is a model.

**Symptom.** After new blocks had filled a 60 MiB file system under a sparse drive, all 12,643 overwrites failed with "no space". With
76 MiB of data on 90 MiB, and no refused new block, none of 48,640 did.

**Cause.** The log reserve is a part of the drive's size, which the file never reaches. New blocks take all space but the repair
reserve, and reclaim finds no garbage.

**Not fixed.** The store would have to allocate a reserve for overwrites ahead of need, and refuse new blocks earlier.

**Test.** The expected failure `test_full_file_system_accepts_overwrites`

## A drive file on XFS did not open after a reflink

**Found by** a model, with a new test. After `cp --reflink` of a drive file, the target's next start refused it: "needs writes of 4096 bytes, but was formatted for 512".

**Cause.** `statx` then reported the block size of the file system as the alignment for direct IO, although smaller writes still succeed.

**Fix.** On XFS the alignment is at most the sector size of the device.

**Test.** `test_drive_with_a_reflink_survives_a_full_file_system[True]`. **Cost.** None.

## A second path to a drive overwrote its log

### Symptom

A tester, which is a model, showed it on real processes. A target listed two device nodes of one medium. The manager
refused one as `duplicate`, but votes and deletions still went through it, and destroyed acknowledged blocks.

### Cause

Kernel locks cover one node, and a store writes as it opens, before any check for clones.

### Fix

Before its store opens, a drive receives a random number in an unused block, under a lock for its UUID that all shards
share. A drive that shows the number of an open one is closed unwritten. Refusing every second drive with one UUID was
rejected: an outdated clone that opens first would lock out the original.

Between processes, the number is a lease, much like ext4's multi-mount protection. A target that finds another target's number
writes a takeover request and waits 3 s. The owner erases such a request within 0.5 s, and writes only within 2 s of a
check. On one host the owner also holds a lock, which protects it while it is paused. A restart with the same
[lock directory](target.md#a-second-process-of-one-target-bypassed-the-lease-of-a-drive) does not wait.

### Tests

`test_drive_aliases.py`.

### Cost and limits

Two durable writes for each opening, four reads per second, and 3 s to open a moved drive. Between hosts, a write can still land
after a takeover if its process or its path stalls for over a second after the check. Earlier releases hold no lease.

## Slot zones left no log space on a full file system

### Symptom

A tester, which is a model, showed it on real processes. A sparse drive had filled its file system, of which 64% was live data, and
every 50th block was corrupt. Nearly all overwrites got "no space". From 74% on they did so without any corruption.
Another tester showed that this outlasted the repair, and that discards and deletions could fail too.

### Cause

The limit of slot zones followed the drive's nominal size, so they took nearly the whole file, and were never reclaimed. Reclaim also
skipped every log zone that was over 7/8 live, although it fitted in the holes of the slot zones.

### Fix

On a full file system the limit follows the size of the file, and a zone is evacuated whenever holes can take it. At 68% that still
failed: intact zones had become slot zones before the damage in the others was known. So for each retained zone, a slot zone is evacuated.

### Tests

`CorruptSparseFileTest`.

### Cost and limits

More copying while the file system is full.

## Slow bad sectors made a drive count as hung

A tester, which is a model, let 16 adjacent blocks of a last copy fail after 2 s each. The drive was listed as `hung`, and
reads of intact blocks failed for about a minute.

The store tracked a read and the serial retries of all its blocks as one IO. Each retry is now tracked alone, which costs
nothing. `UnreadableSectorTest.SlowRetriesDoNotCountAsOneHungIo` shows it.

## A damaged record was taken for the end of the log

### Symptom

A tester, which is a model, showed it on real processes. A bit flipped in a record that filled its zone. The drive
opened without the later commits, rejoined, and refused a later start.

### Cause

The search for a successor covered two zones, and that of such a record is in a third. The later records stayed in free
zones while the log reused their sequences.

### Fix

The search follows the damaged header, and also accepts a zone summary. For a zeroed header, which hides the successors,
the store checks each zone before its use and erases records from beyond the end of the log. A new salt for each opening
would have changed the format.

### Tests

`LogBoundaryTest`. `DiscardOfTwoTerabytesReadsNothing` counted the new reads of spare zones, so it now lets them finish
before its measurement.

### Cost and limits

One 4 KiB read when a zone is first used after an opening. A stale zone whose first header is destroyed too is not
recognized.

## An unreadable area failed the last copy of a whole drive

### Symptom

A tester, which is a model, showed it on real processes. Sixteen adjacent blocks returned EIO. The rebuild failed the
surviving drive after every restart, and a salvage lost 70% of the volume.

### Cause

Four unreadable blocks in a row counted as a failed drive.

### Fix

After an unreadable block the store reads its superblocks, and fails if both are unreadable. A drive with many bad
blocks is listed as `drive_corrupted`.

### Tests

`UnreadableSectorTest.LargeUnreadableAreaAffectsOnlyItsBlocks`.

### Cost and limits

One more read for each unreadable block. A dying drive stays in service until
[other checks](recovery.md#a-drive-that-failed-every-data-read-stayed-in_sync) remove it.

## One unreadable log or checkpoint sector failed the drive

### Symptom

A tester, which is a model, listed it from the manual. With one unreadable sector in the checkpoint or in the entries of the log
tail, the store refused to open, and all its blocks had to come from mirrors.

### Cause

Both had one copy, and describe every later state of the drive.

### Fix

Drive format 2 has two copies of each checkpoint page, and of [each record's header and entries](store.md#a-zeroed-last-log-header-gave-old-data). Opening
takes either, and then writes a checkpoint. The scrub verifies both.

### Tests

`MetadataCopyTest` makes each written sector in turn unreadable, zero or corrupt.

### Cost and limits

The checkpoint doubles, by about 0.01% of the data. The copies are neighbours, so a larger unreadable area can still hit both.
A new drive's first record precedes the change of format, which therefore repeats its records and moves the start of the log
(`FormatConversionTest.FirstRecordOfAnEmptyDriveGetsASecondCopy`).

## The upgrade of a full drive stalls in a blocked rebuild

**Found by** a tester, which is a model.

**Symptom.** An earlier release had refused writes with "no space". `cluster restart` then timed out with `rebuild_without_space`.
Reads returned the right data.

**Cause.** A write that a full drive refuses can reach its mirror, and the restarted replica must copy it. The earlier release has
filled the file system, and left no reserve for that. The same steps pass on a drive that the current release has filled.
A drive of release 1.0.0 that scattered discards have filled stalls too, because it refuses the copy of a discard.

**Not fixed.** The copy needs space. It completes once the file system has grown, or data is discarded.

**Test.** The expected failure `test_full_target_rejoins_after_an_upgrade`. It is not strict, because the copy sometimes fits.

## The change to drive format 2 took the repair reserve of full drives

### Symptom

A tester, which is a model, filled two drives with scattered discards under 7ba0b0d. After the upgrade the group stayed degraded
for lack of space, in 4 of 10 runs.

### Cause

The second checkpoint copy and the page digests counted as used capacity, by up to 1.2% of a drive. The reserve is 0.8%.

### Fix

For the leaves of map pages, they come out of the log reserve. The check for free slots still counts them.

### Tests

`LaterFormatConversionTest.LeavesTheRepairReserveOfADriveThatIsFullOfDiscards`.

### Cost and limits

Such a drive has up to 2/5 less log space.

## XFS on a local NVMe/TCP export caused a kernel BUG on Linux 6.1

**Found by** a tester (a model), with plain overwrites of cached files. The kernel reported "usercopy: Kernel memory exposure attempt" in the
daemon's `recv`, and ended the daemon.

**Cause.** The defect is in Linux. By inference, its host sends adjacent large folios as one socket fragment, loopback delivers that unchanged,
and the hardened copy refuses to cross from one folio to the next. Linux 6.12 passes. The send path changed in 6.5, and no release in between was tested.

**Fix.** On a kernel before 6.5, the daemon receives each sector of a PDU's data as its own message of one `recvmmsg`. A smaller PDU limit was
rejected, because it covers only page-aligned buffers and no established connection.

**Tests.** `test_xfs_overwrites_its_large_folios_on_a_local_export` and `SectorReceiveTest`.

**Cost.** On those kernels, two system calls for each PDU and one copy for each sector. It was not measured.

## A zeroed last log header gave old data

### Symptom

A tester, which is a model, showed it on real processes. After a site power loss one mirror was lost, and the sector with
the other's last log header read as zeros. A truthful `cluster confirm-drives` then served the block's previous content.

### Cause

A record had one header, and a zeroed header looks like an unwritten one.

### Fix

In drive format 2, each record ends with a copy of its header and entries. The copy has its own salt, and counts only at the
offset that its own sizes give. Opening erases the copies of a record that it drops, so that they cannot return.

A tester then zeroed a 4 KiB page that held a whole empty record and the next header. The copy of that header now shows that the log continues.

A drive changes to that format at feature level 2, because until then its target may return to release 1.0.0.

### Tests

`test_truthful_confirmation_after_a_zeroed_commit_returns_no_old_data`, `MetadataCopyTest`, `FormatUpgrade` and
`test_drive_format_upgrade.py`.

### Cost and limits

At least one more write unit for each commit. Releases 1.0.0 and 7ba0b0d refuse the drive.

## Lost map pages were freed for space

**Symptom.** With over 64 unreadable map pages, or on a full drive, their blocks stayed lost after the fault had ended.

**Cause.** A checkpoint freed all such pages, so that a copy from a mirror would fit. The store cannot know whether a mirror has the blocks.

**Fix.** The pages stay while one of their blocks is suspect or lost. Their replacements may use the reserves of repairs and of versions. New blocks therefore
no longer take the space that the copy needs.

**Tests.** `LostPages.FullDriveKeepsAllOfThemWhileWritesLackSpace` and `StoreSpace.NewBlocksLeaveTheSpaceOfALostPageToItsCopy`.

**Limit.** Only a scan of all other pages finds those blocks, so they are freed together. If they exceed the reserves, or the file system is full, the copy waits for space.
