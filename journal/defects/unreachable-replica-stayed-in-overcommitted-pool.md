# A replica that no node reached stayed in its group

**Found by** a tester, which is a model, on real processes.

**Symptom.** 64 of 160 targets were cut from the nodes. After the rebuild, 3.5% of all requests timed out until the cut ended, with the health `ok`.

**Cause.** A group with both replicas on such targets drops one at once, and the other after its copy. By then the exclusion had expired, and too few nodes
used the target to renew it. The drive was only slow, and a slow replica leaves only for a destination within the overcommit limit.

**Fix.** A drive that was evicted as unreachable, and has passed no probe since, is replaced as a lost one is: on any drive with physical space. It still stays if there is none.

**Cost.** The remaining drives can exceed the overcommit limit, or a group can share a rack, until a rebalance.

**Test.** `UnreachableReplicaLeavesAfterItsExclusionAlthoughThePoolIsOvercommitted`.
