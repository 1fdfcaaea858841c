# `--copies 3` was accepted on two targets

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The command succeeded while the groups had one replica, and the volume then stayed degraded.
- **Cause:** `check_copy_space` looked for one further target, however many replicas were missing.
- **Fix:** It looks for a target for each missing replica.
- **Test:** `ReplicaDistributionTest.ThirdCopyNeedsATargetForEachMissingReplica`.
- **Cost:** None.
