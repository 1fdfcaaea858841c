# A salvage returned a partly superseded write

## Symptom

A tester, which is a model, showed it on real processes. A write of two blocks was resent after a failover, when another
node had overwritten one of them. After a salvage that block read as the old data, without an error.

## Cause

The store reported "superseded" only if every block was. The client therefore skipped its repair, and settled the old
version on the blank replacement, which salvage trusts.

## Fix

The target sets the flag if any block is superseded. Clients are unchanged.

## Tests

`TargetTest.ReportsAPartlySupersededWrite`. The model of the store's crash property test now expects the third outcome
too.

## Cost and limits

One more repair round for such a write while its group has a `syncing` replica.
