# A move within a target of release 1.1.0 gave up a copy that it could not recover

**Found by** a tester, which is a model, on real processes.

**Symptom.** During an upgrade, a rebalance moved replicas between two drives of one shard of a 1.1.0 target. One lost mirror drive then left those groups unavailable,
and the salvage was refused.

**Cause.** Such a move relies on the automatic salvage, and that release cannot hand over within one shard.

**Fix.** A replica moves within its target only if that runs release 1.2.0 or later. The rebalance names the obstacle.

**Cost.** Such a rebalance waits for the upgrade.

**Test.** `ReplicaDoesNotMoveWithinATargetOfAnEarlierRelease`.
