# A detach deadlocked behind a request of the caller's own queue

## Symptom

A tester, which is a model, found it in release 1.2.0. A queue had a pending write, the node had a partial write of that block behind it, and the
queue's thread called `twinblock_detach`. With `TWINBLOCK_NO_TIMEOUT` it never returned.

## Cause

The wait for a local block lock ignored the fence, and the detach waits for the node's requests.

## Fix

A fence ends that wait on each thread. A write that was merged into a sent one still waits for the confirmation of the fence. A blocking call in a
queue's callback could deadlock in the same way, and now fails as the header says.

## Test

`ClientQueueTest.DetachEndsARequestBehindTheWriteOfAnIdleQueue` and `Library.BlockingCallFailsInTheCallbackOfAQueue`.

## Cost

A program that made blocking calls in a queue's callback, against the header, now gets `TWINBLOCK_INVALID_ARGUMENT`.
