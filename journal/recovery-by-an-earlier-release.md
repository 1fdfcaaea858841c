# A newer replica was deleted after a recovery by an earlier release

**Found by** a model that read the code. It repeats with stub targets, on metadata from which the test removes the gaps. It was not run on real processes.

**Symptom.** The metadata is recovered from restored drives. When a target with later writes returns, the leader deletes its replica.

**Cause.** Earlier releases do not list the epochs that a recovery has skipped, so the lower epoch of that replica looks like that of a former one.

**Fix.** The metadata cannot tell the two apart, so the leader keeps both, as it does [after 32 reboots](dropped-epoch-gap.md). A drive counts as diverged if
the metadata was recovered and does not list it, and its epoch may be in a margin that an earlier release has skipped.

**Regression.** A tester, which is a model, found on real processes that this rule also set aside the only copies of groups that a forced recovery by
release 1.0.0 had missed. The status advised a salvage, which lost them. A shard that proves the metadata stale is now exempt, so a second recovery
uses it. That recovery could [delete its newer replicas](second-recovery-deleted-newer-replicas.md).

**Limits.** The restored site still serves its old data. A drive that the metadata lists is not covered: a recovery can miss it only with
`--allow-missing-targets`, which gives it up, and it may hold the last copy of another group.

**Cost.** In such a cluster, a removed drive that returns with replicas from before the upgrade must be formatted or taken out, or its shard is not used.

**Tests.** `RecoveredSiteTest.NewerReplicaIsKeptAfterARecoveryByAnEarlierRelease` and `UnlistedMarginTest`. The first now also removes
`first_listed_branch_epoch`, which neither earlier release stores.
