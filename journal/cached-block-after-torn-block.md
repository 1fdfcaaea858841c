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

## A write that crosses the acceptance

A second tester showed that the fix missed a node that learns of the acceptance during the write. Such a write now reads its block
again, and fails with "data loss" if its base is gone. That costs a copy of 4 KiB per exclusive partial write.
`CompareAndWriteThatLearnsOfTheAcceptanceDoesNotMatchTheDroppedContent` shows it.
