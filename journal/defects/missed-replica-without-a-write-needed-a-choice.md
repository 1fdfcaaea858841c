# A missed replica without a write counted as a second history (open)

**Found by** the simulator, in seed 100006020074 at 5868a084.

**Symptom.** After a forced recovery, a missed `syncing` replica returned. The next recovery was refused until it was set aside. No data was lost.

**Cause.** That replica had activated an epoch that its mirror had not, and the mirror had rebooted. A recovery compares only group records, so it cannot see that the replica has no write of that epoch.
[With such a write, the request is right.](../checks/shipped-settings-and-strict-checks.md#two-histories-after-a-forced-recovery)

**Not fixed,** for lack of time. A replica would have to report whether it has applied any version in its active epoch.

**Test.** `KnownIssueOfUnusedEpochs.MissedReplicaWithoutAWriteIsNoSecondHistory` is expected to fail. It also needs `--accept-unproven-groups`, which the seed did not.
