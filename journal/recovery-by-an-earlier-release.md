# A newer replica is deleted after a recovery by an earlier release

**Found by** a model that read the code. It repeats with stub targets, on metadata from which the test removes the gaps. It was not run on real processes.

**Symptom.** The metadata is recovered from restored drives. When a target with later writes returns, the leader deletes its replica.

**Cause.** Earlier releases do not list the epochs that a recovery has skipped, so the lower epoch of that replica looks like that of a former one.

**Not fixed.** The metadata does not tell the two apart. Keeping every replica with a lower epoch would keep those of all replaced targets.

**Test.** `KnownIssueOfRecoveredSite`.
