# With hundreds of large requests pending, none completed

## Symptom

A tester, which is a model, found it in release 1.2.0. Of 400 reads of 8 MiB on a link that carried 14 within the timeout, none completed. Of 24, 14
did.

## Cause

A chunk took its group's unit and kept it while it waited for a common one. Young requests held all units of each group, so the oldest waited for one
of them before each chunk.

## Fix

A chunk takes both units together. A stalled group admits one large chunk per tick.

## What failed

Taking the units together raised the test's result only from 0 to 1 of an expected 6. On a slow link a group soon counts as stalled, needs no common
units, and was filled with 16 young chunks, which prolonged its stall. A test with three groups passed even without the fix.

## Test

`StripedChunkWindowTest.BacklogOfLargeRequestsDoesNotDelayTheOldest`.

## Cost

If a stall affects only some blocks of a group, a large request can wait up to one tick (250 ms) longer.
