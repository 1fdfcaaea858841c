# A restore with memory reissued a group id unnoticed

**Found by** an independent review by a model, by reading.

**Symptom.** Machines that return from images with their memory show no reboot, so no ids are skipped. The records of a new group and of a lost one with its id then descended
from each other. A recovery would take the replicas of one for former replicas of the other. The loss itself was not reproduced.

**Cause.** A new group started a branch only after a recovery or a skip.

**Fix.** Every group starts with one. Its id includes the manager's time in nanoseconds, because a restored manager repeats its fork id and its random numbers.

**Cost.** About 15 bytes in each group record. If both histories have added groups with equal ids to one volume, `--set-aside` can need `--accept-mixed-volumes`.

**Remainder.** The volume id is still issued again, which `KnownIssueOfMemoryRestores.VolumeIdIsNotIssuedAgain` shows. A recovery refuses two volumes with one id.

**Test.** `MemoryRestoreTest.GroupsWithOneIdHaveDiverged`, which failed without the fix, and `GroupsOfOneTermStartWithDistinctBranches`.

## Designs for the volume id

The set of deleted ids, which every drive stores, is small only because ids are consecutive.

| Design | Obstacle |
|---|---|
| A gap before each id, from the clock or the kernel's generator | The set gains a range for each deleted volume, without a bound. The gaps cannot count as deleted, because a lost volume has an id there. |
| A gap after each new term or reconnection | A manager that returns with its memory has neither, if its peers were saved at the same instant. It would pass the test, which restarts the manager, and leave the case. |

The first was built at efa99c6a, with a gap below 2^20 from the random generator and the time in nanoseconds, and then withdrawn. The ids in the test differed. But a record of the set covers 1,024 ids,
so nearly every deletion would leave a record of its own in the metadata and on every drive, and a range in the list that each registration receives. Merging old ranges would bound that, and would erase a
lost volume in their gaps. It also failed 34 other tests of the manager, of which those that I read name volume ids.

A complete fix needs the volume's UUID in its deletion and in the commands that name an id, and thus a new format and feature level. It was not built.
