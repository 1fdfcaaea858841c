# A move within a target removed the only data of omitted blocks

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two full mirrors had omitted each other's data in a merge. As the status advised, the operator added a drive to each target and started a rebalance.
Reads failed for a moment, and the health stayed `unavailable` with a blocked rebuild.

**Cause.** A move within a target removes its source first, and relies on the mirror for every block.

**Fix.** Such a move does not start while a replica of the group has omitted data. The status advises to add a target.

**Cost.** With as many targets as copies, new drives help only if other groups can move to them. Otherwise the operator must free space or add a target.

**Not fixed.** Such a group stays degraded beside the new drives. A fix needs a copy between two drives of one target, which no serving record can name.

**Test.** `OmittedDataMoveTest`. `KnownIssueOfOmittedData` is expected to fail.
