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

The wait for a renewal and the write still counted as one IO, so a drive was hung from about 1.7 s for each. The end of such a wait now counts as progress.

## Tests

`test_slow_drive_renews_its_lease_with_one_read` and `SlowLeasedDrive.IsHungOnlyIfItCompletesNoIo`.

## Cost and limits

One more durable write for each opening. From 1 s for each read, one read of the lease is always outstanding, and writes wait for
renewals. On a device that runs one IO at a time, an IO that queues behind that read can still take over 3 s
(`KnownIssueOfSlowDrives`). In a simulation that began at 1 s for each IO, where some writes took 13 s. A later report would only delay the failover, so the rule stays.
