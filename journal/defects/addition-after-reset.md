# An addition that followed a write of its counter was lost

## Symptom

A tester, which is a model, found it in an unreleased fix. With no fault, 246 of 25,979 `ALLOW_GAPS` additions that began after a whole-block write had
returned got the value from before that write, and had no effect.

## Cause

The first form of [the combining in the client](addition-after-fence.md) chose its batch after the read. A member could be younger than a write that
the read had missed, and was superseded together with the batch.

## Fix

`AdditionBatches` selects the members before each lock request, and applies those that still wait.

## What failed

The first form considered only when a member may leave a batch, and not when it may join. The simulator's check of L10 has no write of the counter, so
3,600 seeds passed.

## Test

`FetchAndAddTest.AdditionThatFollowsAWriteOfTheCounterAddsToIt` and `test_addition_follows_a_write_that_returned_before_its_submission`.

## Cost

An addition that arrives during the lock round waits for the next write. A leader yields once to the event loop, so that a burst joins it.
