# A metadata recovery gave an attached volume's name to a deleted one

**Found by** a tester, which is a model, on real processes.

**Symptom.** The drives of a newer `data` had missed its deletion, and the older `data` had been undeleted and attached. The recovery gave
the name to the newer one, so two nodes held `data` exclusively.

**Cause.** The highest id stood for the last owner of a name, which an undelete or rename breaks.

**Fix.** The record has the metadata revision at which it got its name. The name goes to the chosen history, then to an attached volume,
then to the highest revision, and only then to the highest id.

**Rejected.** Attachments alone miss an undeleted volume that is detached.

**Cost.** None beyond the field.

**Test.** `VolumeIdentityTest.RecoveryLeavesANameToItsLastOwner`.
