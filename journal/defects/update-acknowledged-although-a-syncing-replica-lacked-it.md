# An update was acknowledged although a syncing replica lacked it

**Found by** the simulator on the unreleased `snapshots.patch`, and noted as a lead for the main code by a tester, which is a model. Another model then reproduced it in a unit test. It was not run on real processes.

**Symptom.** A shared compare-and-write reached both mirrors, its replies were lost, and its lock was revoked. One mirror died, and a copy began. The node locked the block again, and another node's
reservation arrived just then. The update succeeded while only one running replica had it. A salvage with the returned mirror kept it, but the loss of both mirrors would have lost a write that was acknowledged beside their replacement.

**Cause.** A node that finds its own version is done (L4), because the read has repaired every replica. After a reservation conflict the read went through a target's agent instead, which gives a `syncing` replica no settled version.

**Fix.** The read of a partial write never uses the agent, and returns the conflict. That also covers an exclusive update of zeros, which can end after its read.

**What failed.** A temporary change sent every such second read to the agent. 1,757 seeds still passed, with 27 of those reads, so random faults hardly reach the case.

**Cost.** Such an update fails with a reservation conflict although it has taken effect, as any write may that is in flight during the change.

**Test.** `LostLockTest.UpdateThatASyncingReplicaLacksIsNotAcknowledged`.
