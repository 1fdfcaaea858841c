# Combining additions livelocked on a healthy cluster

## Symptom

A tester, which is a model, found it in release 1.2.0. With over a thousand `ALLOW_GAPS` additions pending beside sector writes to the same group, no
addition completed again.

## Cause

Each waiting addition had a lock id, and the completed writes separated those ids. A replica kept 128 intervals of released ids and counted all older
ids as released. So the mirror refused exactly the request that the owner had granted, which went to the end of the queue.

## Fix

Additions now [wait in the client](addition-after-fence.md), with one lock id for each block. Requests for many blocks, and nodes of 1.2.0, can still
have thousands of outstanding ids, so a replica keeps twice as many intervals as an attachment may have locks.

## What failed

Accepting an old id that comes with the owner's token would leak locks, because a late request has that token too.

## Test

`LockTest.GrantsTheOldestOfThousandsOfOutstandingIds`, and `FetchAndAddTest.OneAttachmentCompletesThousandsOfConcurrentAdditions` for the combining.

## Cost

Up to about 400 KB for each attachment and replica while 8,192 ids are outstanding. Consecutive ids take one interval, as before. More outstanding ids
than that, from several full queues in one group, were not tried.
