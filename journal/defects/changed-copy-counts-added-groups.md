# Each cycle of create, `--copies 3` and delete added groups permanently

**Found by** a tester, which is a model, on real processes.

**Symptom.** 800 groups after 100 such cycles, in a cluster without volumes.

**Cause.** An empty group kept its last copy count, a new volume uses only groups with its own count, and groups are never deleted.

**Fix.** A group stores the count with which it was created, and returns to it when it is empty. A return to two copies for all would have moved
the leak to volumes that are created with three.

**Cost.** One field in the group's metadata, and two epochs after the deletion. A group that an earlier release has created or rewritten lacks the
field and keeps its count.

**Test.** `ReplicaDestinationTest.CyclesWithAChangedCopyCountReuseTheirGroups`.
