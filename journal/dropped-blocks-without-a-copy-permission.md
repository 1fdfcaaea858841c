# A replacement whose copy was blocked never got back the writes that its restart dropped

**Found by** a tester, which is a model.

**Symptom.** A replacement received all writes, but its rebuild did not fit. It crashed just after an acknowledged write, and restarted. When its mirror was destroyed 20 s later,
the salvage lost that write. The same happened with no lack of space, if the mirror was destroyed during a long catch-up.

**Cause.** The rejoin drops unsettled blocks (E5) and reserves their space. Only a copy pass returned them, and the manager permits none while the rebuild is blocked or deferred. A pass reaches them in block order.

**Fix.** After 1 s, a `syncing` replica copies the reserved blocks, which need no new space, with or without a permission and beside any pass.

**Test.** `FullDriveRejoinTest.DroppedBlocksReturnWithoutACopyPermission` and `LongRejoinTest.DroppedBlockReturnsAheadOfThePass`.

**Cost.** A little copy traffic without a permission.

**Still open.** A second tester showed three remainders on real processes, and `KnownIssueOfLongRejoin` is expected to fail for each.

- The blocks are copied one by one, each behind the transfers of the pass. At 1 MiB/s, 16 had returned after 10 s, which was exactly the first script's write.
- An unsettled discard has no reservation, so it waits for the pass.
- A second restart before that copy ends the reservations.
