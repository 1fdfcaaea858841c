# Large requests waited for the lock of another block

## Symptom

A tester, which is a model, found it in release 1.2.0. While a paused node held a block lock, 16 unaligned writes of another node to that block
delayed that node's reads of 1 MiB until the revocation.

## Cause

A partial chunk took a unit of the chunk window before it waited for its lock.

## Fix

Partial chunks do not use the window. A request has at most two, and a write of one never did.

## Test

`ChunkWindowTest.LargeReadDoesNotWaitForTheBlockLockOfUnalignedWrites`: 1.2 s without the fix.

## Cost

More unaligned small writes are in flight at once, as many as aligned ones.
