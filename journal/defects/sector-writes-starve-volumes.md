# Sector writes to a shared volume starved the other volumes of a drive

## Symptom

A tester, which is a model, found it in release 1.2.0. Beside 64 nodes with 48 sector writes each, an exclusive volume on the same slow drive
completed 8 requests in 30 s, and 4 timed out.

## Cause

A locked write never waits in the fair queue, because that would prolong its lock. It did occupy the queue's window, so the window never had room for
a waiting request.

## Fix

Requests that can wait always have the minimum window, whatever the bypassing ones occupy.

## What failed

Queuing the lock request was rejected by reading: a request that waits on the mirror prolongs the owner's lock. So the other volumes get a bounded
wait, and not half of the drive: in the test, both volumes' requests take up to about 1.5 s.

## Test

`FairShareTest.SectorWritesOfASharedVolumeDoNotStarveAnother`.

## Cost

The store can have 256 KiB more in flight beside locked writes and repairs.
