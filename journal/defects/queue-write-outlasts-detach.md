# A queue's write outlasted the detach during an outage

## Symptom

A tester, which is a model, found it in release 1.2.0. With `TWINBLOCK_NO_TIMEOUT` and no reachable manager, a queue's write stayed pending after
`twinblock_detach` had returned, so the program could not close the queue.

## Cause

A sent write waits for the confirmation of its fence. A detach that timed out ended that wait only on the node's thread.

## Fix

The detach publishes its result to the queues. The write fails with `FENCED` after a confirmation, and otherwise with `TIMEOUT`.

## Test

`ClientQueueTest.DetachDuringAnOutageEndsTheWriteOfAQueue`.

## Cost

None.
