# A move dropped its healthy source after the mirror's eviction

**Found by** a tester, which is a model, on real processes.

**Symptom.** The mirror became very slow just before a drain's copy ended. The group went from three drives to the destination alone, and copied in full again.

**Cause.** The pending epoch that dropped the source stayed valid after the eviction. A new plan would also have dropped the source before the slow replica.

**Fix.** An eviction abandons each pending epoch that names the drive, and a slow replica leaves before the source of a move.

**Cost.** The drain moves that replica again.

**Test.** `SlowDriveTest.SourceOfAMoveStaysIfItsMirrorIsEvicted`.
