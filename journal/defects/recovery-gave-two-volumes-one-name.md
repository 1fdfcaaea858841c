# A metadata recovery gave two volumes one name

**Found by** a tester, which is a model, on real processes.

**Symptom.** A recovery renamed the second `disk` to `disk.2`, which existed. That name then attached the wrong volume, and the other was in
no list.

**Cause.** The generated name was neither checked nor reserved, and the leader's index overwrote the first entry.

**Fix.** The recovery reserves all stored names first, and then generates names until one is free. Metadata of release 1.2.0, or the prefix
of an interrupted commit, can still have a duplicate, so a leader indexes one of them and renames the other.

**Rejected.** Renaming while the metadata is loaded would raise a state version before the targets have verified it.

**Cost.** None.

**Test.** `VolumeIdentityTest.RecoveryGeneratesAnUnusedName` and `LeaderRenamesAStoredVolumeWithADuplicateName`.
