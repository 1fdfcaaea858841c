# A metadata recovery gave an attached volume's name to a deleted one

**Found by** a tester, which is a model, on real processes.

**Symptom.** The drives of a newer `data` had missed its deletion, and the older `data` had been undeleted and attached. The recovery gave
the name to the newer one, so two nodes held `data` exclusively.

**Cause.** The highest id stood for the last owner of a name, which an undelete or rename breaks.

**Fix.** The record has the metadata revision at which it got its name. The name goes to the chosen history, then to the highest revision,
and only then to the highest id.

**Rejected.** The first fix preferred an attached volume, and set the revision at every feature level. A second tester, also a model, broke
both. Targets that are cut from the manager keep an attachment whose fence is incomplete, so the former owner took the name of a new volume.
And a volume that a leader of 1.2.0 had created later had no revision, and lost to the former owner.

**Cost.** Names that were assigned before feature level 4 are still ordered by id among themselves.

**Test.** `VolumeIdentityTest.RecoveryLeavesANameToItsLastOwner`, `AttachmentOnCutTargetsGivesNoClaimToAName` and
`NameFromAnEarlierLeaderIsNotOutranked`.
