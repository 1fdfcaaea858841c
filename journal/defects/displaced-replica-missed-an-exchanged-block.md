# A displaced replica was deleted if one damaged block replaced another

**Found by** a developer, which is a model, as the remainder of [an earlier fix](displaced-replica-deleted-before-later-damage.md).

**Symptom.** A former replica rejoined, repaired nothing, and was displaced by another drive of its target. The copy to that drive found a second damaged block while a
client overwrote the first. The manager deleted the displaced replica, which may have had the second block. This was shown with stub targets, not on real processes.

**Cause.** The replica returned only if the number of unreadable blocks had risen.

**Fix.** A report has a hash of its blocks and their versions. The replica returns for each hash that no complete member has reported before.

**Rejected.** A counter of insertions on each target rises with every copy to the successor, so the two drives would alternate. So would a set of hashes for each
replica, if the lists of two members differ. The set belongs to the group.

**Cost.** One optional field. An overwrite of an unreadable block during the exchange causes one more exchange. A target of an earlier release still reports only the count.

**Tests.** `DisplacedReplicaTest`, of which two cases failed without the fix, and `DamagedBlocksTest.MirrorsReportOneHashThatDependsOnTheBlocks`.
