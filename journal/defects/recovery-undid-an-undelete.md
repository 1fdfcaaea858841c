# A complete metadata recovery undid an undelete

**Found by** a tester, which is a model, on real processes.

**Symptom.** A forced recovery missed the drives that had an undelete. They returned, and a complete recovery still chose the deleted
record. The volume was purged.

**Cause.** A recovery ordered records by the state version, and gives the record that it restores a state version above all earlier ones.

**Fix.** The record has a content version, which only a change of the record or the reservation raises. A recovery selects by it, and takes
only the attachments from the highest state version. It fences them if they were made under another name, node list or reservation. A record
of an earlier release gets the state version at which the recovery found it. No recovery can see an undelete that only the lost metadata
had, so a recovered deletion is never purged automatically.

**Rejected.** A counter would tie with a change on the missed drives. Exempting only the volumes that the recovery lists as outdated fails,
because the second recovery lists none.

**Cost.** Deleted volumes need `volume purge` after a metadata recovery. A record grows by up to 20 bytes, which earlier releases keep
without reading them.

**Test.** `VolumeIdentityTest.CompleteRecoveryAfterAForcedOneKeepsTheUndelete` and `RecoveredVolumeIsRetainedUntilItsPurge`.
