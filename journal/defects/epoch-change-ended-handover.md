# An epoch change after a probation ended the automatic salvage

**Found by** a tester, which is a model, on real processes.

**Symptom.** An evicted drive passed its probation without a rejoin, and a lock revocation started an epoch. After the loss of the healthy replica, the group waited for `volume salvage`.

**Cause.** The salvage needed a handover request of the active epoch, and the manager sent one only while the drive was slow, cut off or moving.

**Fix.** Neither the handover nor the salvage depends on why a replica left. Only a drive in a planned stop is excluded. `handover_epoch` is no longer written.

**Cost.** A former replica that returns without a restart or rejoin lists its unsettled blocks once per epoch.

**Test.** `SkippedHandoverTest.SalvageStartsFromAHealthyFormerReplicaAfterAnEpochChange`.
