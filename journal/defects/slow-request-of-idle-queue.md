# A queue's last slow request was omitted, and later had a wrong age

## Symptom

A tester, which is a model, found it in release 1.2.0. `twinblock_list_slow_requests` lacked a request that was the last of its queue. After the next
poll it had an age of 0.6 s instead of 8 s.

## Cause

A queue reported on its tick, which an idle queue does not run, and the node used the time of the report.

## Fix

A queue passes a slow request on at once, if it is among the 32 slowest since its last tick.

## What failed

Reporting when the pending count reaches 0 would send one message for each request of a slow drive at depth 1, without a limit.

## Test

`ClientQueueTest.NodeListsTheLastSlowRequestOfAnIdleQueueWithItsAge`.

## Cost

A message to the node's thread for each such request, all of which took at least 1 ms.
