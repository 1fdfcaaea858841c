# A drive that was busy for 10 s at a start stayed failed

## Symptom

A tester, which is a model, showed it on real processes. A target was killed and restarted during a 13 s stall of its
drive.

## Cause

The requests of the dead process held the drive, and the open was never retried after 10 s.

## Fix

It is retried every second. So is a block device that appears after the start.

## Tests

`test_drive_that_is_busy_at_the_start_opens_later`.

## Cost and limits

A file that appears later still needs a reload, because `drive replace` may be about to format it.
