# A drain was refused in a mostly empty pool with one target in a second rack

**Found by** a tester, which is a model, on real processes.

**Symptom.** Six targets in one rack, a seventh in another, and a pool that was 42% provisioned. A drain was refused because "the other drives
lack the space".

**Cause.** Once two racks existed, every move needed a distinct rack, also for a group whose copies shared one already.

**Fix.** Such a group takes the other rack only outside that rack's rebuild reserve, and otherwise stays in its rack. The reserve remains for
the groups that already depend on the small rack. A refusal for a group in several racks says that they must stay distinct.

**Cost.** None.

**Tests.** `ReplicaDestinationTest.DrainKeepsASharedRackIfTheOtherRackIsFull` and `.DrainRefusalNamesTheRacks`.
