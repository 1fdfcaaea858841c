# A metadata recovery during a salvage undid a value that was read

**Found by** a tester (a model), on real processes.

**Symptom.** A replica served alone, returned an unacknowledged write and was lost. The metadata was recovered during the salvage, which then
gave the block its old content and listed no loss.

**Cause.** The recovery kept the proofs of the salvage record, but not its unmirrored writes.

**Fix.** It restores them with [the histories of the sources](salvage-after-metadata-recovery.md).

**Test.** `RecoveredSalvageTest.UnmirroredWritesAreKept`.

**Cost.** None.
