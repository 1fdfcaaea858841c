# A write followed a stalled renewal of the drive's lease

**Found by** a model, by reading, and shown on the simulated environment.

**Symptom.** A write waited for a renewal of the [lease](second-path-overwrites-log.md). The owner paused after the renewal's read, another target
took the drive over, and the write then replaced that target's data.

**Cause.** The write did not check that the renewal had ended in time. That was meant for slow drives, whose lease has always expired when it is granted.

**Fix.** If the renewal began 3 s ago or more, which a takeover needs, the write waits for one more. An unlimited number was rejected: a drive
with such slow reads, which may be the last copy, would accept no epoch.

**Tests.** `LeasedDriveTest.WriteThatAwaitsAStalledRenewalNoticesATakeover` and `WriteCompletesIfEveryRenewalOutlastsATakeover`.

**Cost.** One more read after a stall. On a simulated device that runs one IO at a time in 1.4 s, some writes take 8.4 s instead of 7 s.

**Open.** A write that stalls after the check, or in both renewals, still lands after a takeover (`KnownIssueOfLeases.SubmittedWriteDoesNotFollowATakeover`).
Only the device could refuse it, with a persistent reservation. A check before the acknowledgement was not added, because the medium has changed by then.
