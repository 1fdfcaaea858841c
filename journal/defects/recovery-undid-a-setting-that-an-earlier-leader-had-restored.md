# A recovery undid a setting that an earlier leader had restored

**Found by** a tester, which is a model, on real processes. It is a regression of the content version, which [its checksum](recovery-reverted-a-change-of-an-earlier-leader.md) did not cover.

**Symptom.** During an upgrade, a leader of 1.2.0 removed a protection, a target died, and the leader set the protection again. A complete recovery left the volume unprotected.

**Cause.** The content matched its checksum again, and so had its old content version. The descriptor in between counted with its higher state version.

**Fix.** Only a recovery raises the state version of outdated content, and it always starts a new generation. So a record with a checksum counts with its state version while both
versions are in one generation.

**Second case.** If the record had also passed through an earlier recovery since its last change by this release, the same sequence still lost the setting.

**Second fix.** A recovery compares all descriptors of a volume at once. Content that was current at a later state version than a change of the same generation is newer than
that change, and gets that state version as its content version. The version with which a drive has stored the content counts too, because it outlasts a recovery.

**Rejected.** A reviewer, which is a model, proposed to take the highest state version of each generation, and to compare only those by content version. The restored record would keep its old
content version, so the descriptor in between would win the next recovery. It would also win once a forced recovery had carried it into the next generation.

**Remainder (open).** The second recovery misses the descriptor in between, all replicas then move to other drives, and that descriptor reports to a third recovery. No drive then has a version
that orders the two (`KnownIssueOfEarlierLeaders`). Counting the state version in every such record would undo the changes that a forced recovery has missed. A new field with the state version
from which a recovery took the record would serve, and was not built.

**Cost.** None.

**Test.** `EarlierLeaderTest`, and the tester's script for the first case. On real processes with a leader of 1.2.0, the second case failed without the fix and passed with it,
also with a forced recovery in between.
