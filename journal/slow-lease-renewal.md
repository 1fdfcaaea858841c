# A drive's lease turned slow reads into failed writes

## Symptom

A tester, which is a model, showed it on real processes.
With 1.4 s for each IO, drives were reported as hung, and writes failed after 10 s.

## Cause

A renewal of the [lease](second-path-overwrites-log.md) made two reads in turn, so the lease had expired when it was granted.
Each drive write waited for a renewal, and the store counted the wait as one outstanding IO.

## Fix

The owner keeps its own nonce in the request slot, which every takeover overwrites. One read therefore proves ownership, and a
slow drive gets no second read. The next renewal starts early enough to complete within the lease, if it can.
A first attempt issued both reads concurrently. Writes still failed on the test's drive, which seems to run one IO at a time.

## Tests

`test_slow_drive_renews_its_lease_with_one_read`.

## Cost and limits

One more durable write for each opening. From 1 s for each read, one read of the lease is always outstanding, and writes wait for
renewals. The wait still counts as IO time. By calculation, a drive can be reported as hung from about
1.7 s for each IO, or 2.5 s if only reads are slow. The test's drive was reported as hung with 1.7 s for reads alone.
So the test counts the reads, and does not run near that limit.
