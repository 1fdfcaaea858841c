# A new limit did not apply to queued IO

## Symptom

A tester, which is a model, found it. After a bandwidth limit was raised a thousandfold, queued writes still waited for
minutes.

## Cause

A request computed its start time once. Only a new share or the removal of both limits woke it.

## Fix

Any change of a limit clears both limiters, and the waiting requests reserve their units again in order.

## Test

`tests/unit/client/queued_io_test.cpp`: `NewLimitAppliesToWaitingIo`.

## Cost

None.
