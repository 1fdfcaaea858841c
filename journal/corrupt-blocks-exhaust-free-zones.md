# Scattered corrupt blocks made overwrites fail for lack of space

## Symptom

A tester, which is a model, flipped a bit in every 100th block of one mirror that was 64% full. After about 3,000
overwrites of other blocks, each got "no space". The fix for
[evacuation of unreadable blocks](evacuation-of-unreadable-blocks.md) had introduced this.

## Cause

Evacuation retained the zone of each such block, and did not mark the block, so nothing restored it.

## Fix

Evacuation marks the block. That alone is too slow: repairs can start seconds later, and need free space themselves. So
retained zones are limited, and beyond the limit a block that repeatedly reads the same wrong bytes is moved as it is.
The repair of a retained block may use the space reserved for discards. At first it still failed, because evacuation had
taken that space; evacuation now leaves it while many zones are retained.

## Tests

`EvacuationDamageTest.*`.

## Cost and limits

Beyond the limit, a block that is misread seven times, the last two identically, while a map page reads correctly, needs
another replica. Blocks with read errors are never moved, so many of them still block writes until they are restored
(`KnownIssueOfEvacuation.UnreadableBlocksLeaveSpaceForOverwrites`).
