# The move of a group with omitted data restarted forever

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two full mirrors lacked data of each other. After the operator had added a target, as the status advises, its copy started over 100 times in 30 s.

**Cause.** A replica that has fetched a block that its source lacks also repairs the source. If the replica could leave after its copy, a repair without space failed
that copy, because the replica might have the only intact data. The manager took the error for a full destination.

**Fix.** The copy continues if another `in_sync` replica has the block intact. The block then keeps a copy whichever replica leaves.

A move between two drives of one target was refused for every group with omitted data. Its source leaves before the copy, so only the omissions of the other replicas matter.

**What remains.** If both of two targets have omitted data of a group, neither can move to a new drive. An epoch cannot name two drives of one target, and without
either replica some reads would fail until the copy ends.

**Cost.** One more metadata read for each such block.

**Tests.** `test_move_to_a_new_target_ends`, which was an expected failure, and `OneOmittingTargetTest`.
