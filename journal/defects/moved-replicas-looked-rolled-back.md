# Replicas that had moved within their targets looked rolled back

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a rebalance onto new drives of the same targets, a power loss left groups waiting for `cluster confirm-drives`. An attachment that was
absent during the move and a restart failed its reads with "data loss".

**Cause.** A commit sequence belongs to a drive, but nodes kept it by incarnation, which all drives of a target share. The old drive's high sequence was compared
with the new drive's low one.

**Fix.** The manager's query names the drive, and a node answers for that drive alone. The attachment's check got the same key in
[the fix of the opposite error](attachment-accepted-restore-after-move.md).

**Cost.** One optional field. A node of an earlier release ignores it, and can still cause the wait.

**Test.** `MovedReplicaTest` in `tests/unit/client/moved_replica_rollback_test.cpp`.
