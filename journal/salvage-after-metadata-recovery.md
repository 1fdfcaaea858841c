# After a metadata recovery, a salvage lost blocks that a former replica had

**Found by** a tester (a model), on real processes.

**Symptom.** The metadata was recovered during a rejoin, and the complete copy was then lost. The salvage marked 960 of 1,024 blocks as lost,
although the rejoining replica had them all.

**Cause.** Only the metadata recorded until when a drive had been complete, and which epochs it had received.

**Fix.** The record of a group that lacks a copy carries those histories and the unmirrored writes. The drives store it, and a recovery
restores them. A salvage then also waits for a source that the recovery has missed.

**Rejected.** Deriving the history from a former replica's own record. It may name a later epoch, or outlast a deletion of the data.

**Test.** `tests/unit/manager/recovered_salvage_test.cpp`.

**Cost.** About 55 bytes for each such drive in the record. Nothing is kept for an epoch from a manager of an earlier release, or with
over 256 unmirrored ranges.
