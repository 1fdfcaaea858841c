# The lost clone of an empty drive made its original seem rolled back

**Found by** the simulator, seed 10700093917 with `--destroy-data`.

**Symptom.** After `cluster stop`, one of two targets started with a copy of the other's empty drive, and then without it. All originals returned, but the
manager asked for "the current drives" or for `cluster confirm-metadata`.

**Cause.** The leader had no majority yet. It accepted the sealed drive as moved, and noted the clone's commits in memory. The original lacked them, and one
rolled-back voter of two needs an operator (M2). An original with replicas is refused instead, which already ended such a term.

**Fix.** The term also ends if the returned original seems rolled back. It has committed nothing, and the next compares the drive with the stored metadata.

**Cost.** One more election in that case.

**Test.** `WitnessTest.EmptyOriginalIsNotRolledBackByACloneThatAnUnverifiedLeaderAcceptedAndLost`. The seed passes.
