# A target that returned during its rebuild widened a stripe permanently

**Found by** a tester, which is a model, on real processes.

**Symptom.** A volume with `--stripe-width 1` was on three drives after the return, and on four after a rebalance.

**Cause.** The unfinished groups of a stripe position returned to their original, and the finished ones stayed. A rebalance recognized a position
only among groups on the same drives, so it moved the parts independently.

**Fix.** A rebalance moves each part to the drives of the part with the lowest group id. No move for balance takes a group from a drive that has
another group of its position, or the two kinds of move would undo each other forever.

**Cost.** More moves in such a rebalance. A position stays split if it exceeds half a drive, if its drives lack space, or if two parts are on
two drives of one target and the pool has a spare target.

**Test.** `ReplicaDestinationTest.RebalanceReunitesAStripePosition`.
