# A full, corrupt drive had no log space for records, and did not open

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
corrupted by 25% or more, in disjoint blocks. [A rejoin had dropped most of their intact copies](rejoin-of-a-full-mirror.md).
