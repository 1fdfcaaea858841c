# A rebalance left new drives empty

**Symptom.** A tester, which is a model, found this on real processes.
With as many targets as copies, each target got a new drive. `cluster rebalance` reported balanced replicas and moved none.

**Cause**, from reading. `continue_rebalance` moves replicas only between targets.

**State.** Open, with no attempt and no test.
