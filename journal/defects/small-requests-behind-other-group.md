# Small discards timed out behind the large writes of other groups

## Symptom

A tester, which is a model, found it in an unreleased fix. Beside 64 large writes to one extent and a single one to another, small discards in the latter
took up to 9.8 s, and some failed.

## Cause

In the [new chunk window](small-requests-starve-large.md), each group nominated one request. Its large one waited for all older large requests, and
hid the small ones meanwhile.

## Fix

A group nominates both classes. Its turn only reserves its own units.

## Test

`ChunkWindowTest.SmallChunkDoesNotWaitForTheLargeBacklogOfAnotherGroup` and `test_small_discards_do_not_wait_for_the_large_writes_of_other_groups`.

## Cost

None.
