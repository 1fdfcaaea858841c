# New volumes got both copies in one rack after the other rack's outage

**Found by** a tester, which is a model, on real processes.

**Symptom.** After `target stop --rack`, a start and a rebalance, 3 of the 9 groups of a new volume had both copies in one rack.

**Cause.** An unused group replaced its stopped member at once, within the remaining rack. A rebalance skips unused groups, and placement did
not check the racks of an existing group.

**Fix.** With as many racks as copies, a column goes only to a group on distinct racks. That alone would make the unused groups useless at each
outage, and groups are never deleted. So an unused group also waits for the rack that it has lost.

**Cost.** A pool whose second rack is too small refuses a volume that used to fit in groups within one rack. The refusal names the racks.

**Tests.** `ReplicaDestinationTest.UnusedGroupsRegainTheirRackAfterItsOutage` and `.NewVolumeAvoidsGroupsInOneRack`.
