# The scrub found more damage than it repaired

## Symptom

A tester, which is a model, showed it on real processes. A pass found 12,288 corrupt blocks and repaired about 4,200.

## Cause

The queue of repairs drops what exceeds 4,096 blocks, and an epoch change drops all of it. Nothing queued those blocks
again before the next pass.

## Fix

A pass after mass corruption waits for each repair. Every 5 s, blocks that are still marked as damaged are queued again.

## Tests

`RecoveryTest.RepairThatAnEpochChangeDropsIsRepeated`, and `test_drive_with_mass_corruption_is_reported_and_restored`.

## Cost and limits

Up to 4,096 map lookups every 5 s while a drive has damaged blocks.
