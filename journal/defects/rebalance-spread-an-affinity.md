# A rebalance spread one affinity over all targets

**Found by** a tester, which is a model, on real processes.

**Symptom.** Six volumes with one `--affinity` used 12 targets after a rebalance, although no drive was over 15% provisioned.

**Cause.** The penalty for a ninth target only ranked the moves, and never rejected one. The moves by used bytes had the same mistake.

**Fix.** A rebalance leaves the 8 targets of an affinity only for a source that is over 60% used, or to separate two racks.

**Cost.** A pool with few affinities stays less balanced.

**Test.** `ReplicaDestinationTest.RebalanceKeepsAnAffinityOnEightTargets`.
