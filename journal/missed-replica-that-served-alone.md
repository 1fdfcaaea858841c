# A forced recovery on restored drives deleted the missed replica

**Found by** a model that read the code. It repeats with stub targets, and was not run on real processes. The mirror of a replica failed, so that
replica served alone. The other targets and the metadata were restored, and `confirm-metadata`, a forced recovery without that replica, and
`confirm-drives` followed. When the replica returned, the leader deleted it, although it was the last copy of any write since the images.

**Cause.** An epoch with one replica acknowledges no write, so it counted as harmless within the margin of a recovery that had missed a replica.
But the restored mirror also lacks the writes of the epochs before it.

**Fix.** No epoch above the highest one that a reporting drive had installed counts as harmless. The manager refuses to lead, and a recovery
names the drive. Without the first `confirm-metadata`, the rebooted mirror already proved nothing (M5), and the group waited.

**Test.** `RecoveredSiteTest.MissedReplicaThatHasServedAloneIsKept`.

**Cost.** The manager also refuses without a restore, if the mirror crashed between its vote for its eviction and that install, and the missed
replica returns after the forced recovery. The operator must then take out that drive, and recover again. None of 12,277 simulator runs reached the changed case.
