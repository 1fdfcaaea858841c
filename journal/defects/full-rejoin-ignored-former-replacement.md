# A rejoin on a full file system stayed blocked beside a drive with space

**Found by** a tester, which is a model, on real processes.

**Symptom.** With as many targets as copies, a returned original displaced its replacement on the same target, and ran out of space. The groups stayed
degraded, and overwrites failed with "no space".

**Cause.** To keep a copy from alternating between two full drives, the planner refused every drive that had a replica of the group.

**Fix.** It refuses only the drives on which a copy of that group has run out of space.

**Cost.** That fact is in memory, so a new leader may try each drive once more.

**Test.** `OriginalWithoutSpaceGivesTheCopyBackToItsReplacement`.
