# Compare-and-write matched content that reads no longer returned

## Symptom

A tester, which is a model, found it. After `--accept-torn-blocks`, an exclusive attachment read a block's previous
content, but a compare-and-write matched the dropped one. The tester suspected it from the code, and the test confirmed
it.

## Cause

The cache of the last partial writes outlasted the rollback.

## Fix

An entry is valid only until its group's next salvage or acceptance.

## Test

`CompareAndWriteSeesTheContentOfAnAcceptedTornBlock` in `tests/unit/client/rollback_test.cpp`.

## Cost

None.
