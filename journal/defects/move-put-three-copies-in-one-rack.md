# A move put all three copies of a group in one of two racks

**Found by** a tester, which is a model, on real processes.

**Symptom.** In two racks, a drain or rebalance left groups with three copies in one rack, also those that two-copy volumes shared with a
three-copy volume. No rebalance corrected it.

**Cause.** A move dropped the rack rule altogether if there were fewer racks than copies.

**Fix.** A move never lowers the number of a group's racks, unless the pool has no more. A rebalance raises it to the number of copies or of
racks, whichever is lower.

**Cost.** The drain of a target in a small rack can be refused where it used to give up that rack. The refusal names the racks.

**Tests.** `ReplicaDestinationTest.MovesKeepThreeCopiesInTwoRacks` and `.RebalanceSpreadsThreeCopiesToASecondRack`,
`test_two_copy_volumes_stay_in_two_racks_beside_a_three_copy_volume`.
