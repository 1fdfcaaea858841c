# An addition that had timed out changed a later write

## Symptom

A tester, which is a model, found it in release 1.2.0. An `ALLOW_GAPS` addition of 1,000,000 timed out while the lock holder was paused. The caller
wrote 500 and read it. The counter then became 1,000,501.

## Cause

The owner fixed the batch at the grant. The holder later adopted the newer version from the mirror as its base, and added the batch on top.

## Fix

The same as for [the addition after a fence](addition-after-fence.md). The leader applies only the members that have not returned when it has read
its base. Its version orders directly after that base, so a write that follows a member's error supersedes it.

## What failed

The first idea was to drop the batch if the base is newer than the version that came with the grant. By reading, that misses a member whose
cancellation is delayed: its caller's write can precede the grant, on another connection. Only the process that returns the error knows in time that
the request has ended.

## Test

`AbandonedAdditionTest.FailedAdditionDoesNotChangeALaterWrite` read 110 after a write of 0 and an addition of 10.

## Cost

None beyond that of the other fix.
