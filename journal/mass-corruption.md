# A drive without its content stayed `up` with no problem

## Symptom

A tester, which is a model, showed it on real processes. After a truncation only the blocks that clients read were
restored. The loss of another target then failed reads.

## Cause

Checksum failures were only counted.

## Fix

After 16 in one pass the status lists `drive_corrupted`, and the scrub restarts without pauses and waits for each
repair. Failing the drive was rejected, because it may hold the last copy of its other blocks.

## Tests

`test_drive_with_mass_corruption_is_reported_and_restored`.

## Cost and limits

At least two passes at the rate of the throttle, and an optional report field. The health stays `ok` meanwhile, because
it counts replicas and not blocks.
