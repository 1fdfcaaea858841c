# Dropped settles made a salvage lose old blocks

## Symptom

A tester, which is a model, showed it on real processes. Blocks that were written 10 s before a clean stop were listed
as lost by a salvage from that drive.

## Cause

The log dropped a settle that needed a new zone, and only the next checkpoint stored it. A seal did not commit pending
settles either.

## Fix

A settle takes a new zone if one is free, and otherwise starts a checkpoint. A seal waits for both.

## Tests

`LogBoundary.SettleInAFullZoneIsDurable` and `TargetTest.SealFollowsTheCommitOfAllSettles`.

## Cost and limits

One more commit before a seal. An idle node still sends its settles after 250 to 500 ms.
