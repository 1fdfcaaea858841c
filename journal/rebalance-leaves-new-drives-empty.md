# A rebalance left new drives empty

**Symptom.** A tester, which is a model, found this on real processes.
With as many targets as copies, each target got a new drive. `cluster rebalance` reported balanced replicas and moved none.

**Cause.** `continue_rebalance` moves replicas only between targets.

Source and destination are both replicas during a move, and the replicas of a group are on different targets.

**State.** Open. A move within a target needs a change of the group protocol, which was not attempted.

**Test.** `test_rebalance_fills_new_drives_with_as_many_targets_as_copies` is expected to fail.
