# Scattered corrupt blocks made overwrites fail for lack of space

## Symptom

A tester, which is a model, flipped a bit in every 100th block of one mirror that was 64% full. After about 3,000
overwrites of other blocks, each got "no space". The fix for
[evacuation of unreadable blocks](evacuation-of-unreadable-blocks.md) had introduced this.

## Cause

Evacuation retained the zone of each such block, and did not mark the block, so nothing restored it.

## Fix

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

The undone change was [not the only cause](corrupt-drive-without-log-space.md).

## Tests

`EvacuationDamageTest` and `ExhaustedZonesTest`.

## Cost and limits

An unaligned damaged block takes 8 KiB, and a sparse file keeps its zone until that is empty. In a sweep of 108 small drives, 90 to 100% full, with
2 to 33% of their blocks corrupt, overwrites failed on 33, and on 10 with the undone change. On a full file system they failed
in 78 and 37 of 108 cases; that sweep had no control without corruption.
