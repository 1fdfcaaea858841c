# A failover on a slow etcd stalled for 5 s

## Symptom

A tester, which is a model, found it. With 300 ms per sync, the loss of a target with 304 replicas stalled writes for 5 s, against
the documented 2 s.

## Cause

A commit was a sequence of transactions of 127 records, each with its own sync.

## Fix

Nested transactions hold up to 4,032 records or 1 MiB within etcd's default limits.

## Test

`EtcdStoreTest.CommitOfManySmallRecordsIsOneTransaction`.

## Cost

None.
