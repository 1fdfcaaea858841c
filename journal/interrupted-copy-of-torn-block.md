# An interrupted copy omitted a torn block's previous content

## Symptom

The simulator found one variant, and a model found the others by reading. `--accept-torn-blocks` then marked the block as lost.

## Cause

Where a copy must store the torn version first, an epoch change or a crash could come before the previous content. The
digests were then equal, so the resumed copy skipped the block.

## Fix

Every copy and merge ends by fetching the previous content of each torn block whose own is suspect. The order of the two
writes is unchanged, because reversing it once rolled back acknowledged writes.

## Tests

`DamagedBlocksTest.InterruptedCopyFetchesThePreviousContentOfAWriteTornAfterItsJoin`.

## Cost and limits

One local read for each torn block at the end of a copy.
