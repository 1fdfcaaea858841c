# An idle queue fenced its attachment despite a raised fence timeout

## Symptom

A tester, which is a model, found it in release 1.2.0. The fence timeout was raised to 5 minutes while a queue was idle. After a pause of 10 s, that
queue fenced the attachment for the whole node.

## Cause

The queue compared the pause with its own, outdated copy of the volume record.

## Fix

It reads the timeout from the shared state. It cannot adopt all shared changes there, because that can start an epoch inside the clock's observation.

## Test

`ClientQueueTest.IdleQueueAppliesARaisedFenceTimeoutToAPause`.

## Cost

None.
