# The scrub lost its position at a restart

## Symptom

A tester, which is a model, showed it on real processes. With a restart every 8 s, a corrupt last block was never found.

## Cause

The position was stored only at the end of a segment, after at least 10 minutes.

## Fix

It includes the block, and is stored at a seal and every eighth of a period, between 1 s and 1 minute.

## Tests

`RecoveryTest.ScrubReachesTheLastBlockAlthoughEachIncarnationEndsEarlier`.

## Cost and limits

One small commit a minute. An earlier release ignores the longer record and starts a new pass.
