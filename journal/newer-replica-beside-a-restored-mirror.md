# A recovered site deleted a newer replica whose mirror was restored

**Found by** a tester, which is a model, on real processes. A target was replaced after the drive images were taken. The images were restored,
and the metadata recovered from them. When the replacement returned, the leader deleted its replica, the last copy of an acknowledged write.

**Cause.** An epoch within the recovery's margin counted as harmless if it named a current replica, or only one replica. That holds if the
reporting drives are current, because they would know any epoch in which they took a write. A restored drive does not know it.

**Fix.** The gap stores the highest epoch that a reporting drive had installed. An epoch is activated only
after all its replicas have installed it, so a higher one with a reporting replica proves a restore. [Any other higher one](missed-replica-that-served-alone.md)
counts as one too. The manager then refuses to lead, and a recovery names the drives.

**Tests.** `RecoveredSiteTest`.

**Cost.** About 8 bytes in each group record for each recovery. Earlier releases [list no margin](recovery-by-an-earlier-release.md).
