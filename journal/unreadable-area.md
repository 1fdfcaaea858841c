# An unreadable area failed the last copy of a whole drive

## Symptom

A tester, which is a model, showed it on real processes. Sixteen adjacent blocks returned EIO. The rebuild failed the
surviving drive after every restart, and a salvage lost 70% of the volume.

## Cause

Four unreadable blocks in a row counted as a failed drive.

## Fix

After an unreadable block the store reads its superblocks, and fails if both are unreadable. A drive with many bad
blocks is listed as `drive_corrupted`.

## Tests

`UnreadableSectorTest.LargeUnreadableAreaAffectsOnlyItsBlocks`.

## Cost and limits

One more read for each unreadable block. A dying drive stays in service until
[other checks](drive-that-cannot-be-repaired.md) remove it.
