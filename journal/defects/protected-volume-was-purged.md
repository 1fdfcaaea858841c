# An update protected a volume that was then purged

**Found by** a tester, which is a model, on real processes.

**Symptom.** `volume apply` with a larger size and `protect = true` ran beside `volume delete --retain`. Both succeeded, and the protected
volume was purged.

**Cause.** A resize waits for the targets and then checks its arguments again. A plain deletion ends that wait, but a retention only renames
the volume.

**Fix.** The second check fails for a retained volume. Release 1.2.0 may have stored such a volume already, so neither the automatic purge
nor `volume purge` removes a protected one.

**Rejected.** Refusing the deletion during a resize would let an unavailable group block it.

**Cost.** None.

**Test.** `VolumeIdentityTest.ResizeThatOutlastsTheDeletionProtectsNothing` and `ProtectedVolumeThatAnEarlierReleaseDeletedIsNotPurged`.
