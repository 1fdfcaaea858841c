# A throttled rejoin never ended

## Symptom

A tester, which is a model, showed it on real processes. At 1 MiB/s, 14 groups stayed at 0% for 420 s.

## Cause

The digest scans on one source shared its budget, all exceeded the fixed 30 s, and all started again.

## Fix

A throttled request waits for as long as its source answers an unthrottled read every 15 s.

## Tests

`TargetTest.CopyEndsAlthoughTheSourceDelaysEachRequestForOver30Seconds`.

## Cost and limits

One small read per waiting request every 15 s.
