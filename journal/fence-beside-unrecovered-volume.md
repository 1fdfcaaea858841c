# `node fence` succeeded while the node wrote to a volume that a recovery had missed

**Found by** a tester (a model), on real processes.

**Symptom.** A partition held a node and both mirrors of one of its volumes. After a forced metadata recovery, `node fence` exited with 0, and
a later write took effect.

**Cause.** The command waited only for the volumes that the metadata listed.

**Fix.** If a forced recovery may have missed both copies of a write, `node fence` and `cluster stop` act on the known volumes and then fail.
A complete recovery or `cluster confirm-metadata` ends that.

**Test.** `NodeFenceFailsWhileMissedTargetsMayServeAnUnknownVolume`.

**Cost.** One more command after such a recovery.
