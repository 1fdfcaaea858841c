# A resize exposed lost blocks that were never listed

## Symptom

A tester, which is a model, showed it on real processes. After a salvage and a complete rewrite, a resize added 32
blocks that failed reads.

## Cause

Salvage marked whole segments, with the padding beyond the end of the volume.

## Fix

The padding gets zeros with the version of the marks.

## Tests

`test_salvage_lists_its_lost_blocks_and_a_resize_adds_none`.

## Cost and limits

If a forced metadata recovery has lost a resize, and a later one restores it after a salvage, the part of the last
stripe that was padding reads as zeros and not as lost.
