# A retention ended while the undelete was refused

**Found by** a tester, which is a model, on real processes.

**Symptom.** Without a majority of the targets, `volume undelete` was refused, but the retention kept running. The volume was purged as soon
as the targets returned.

**Cause.** The leader counted all its running time, and deferred only the purge.

**Fix.** It counts the interval between two ticks only if it would accept an undelete at both: it has started, has a majority and no stalled
commit. The remaining time no longer derives from the clock.

**Rejected.** Pausing only the ticks without a majority is not enough. A leader runs no such tick until the metadata is verified, and its
first tick would have counted that whole wait.

**Cost.** A deleted volume keeps its space longer by the duration of each outage.

**Test.** `VolumeIdentityTest.RetentionPausesWhileAnUndeleteIsRefused`.
