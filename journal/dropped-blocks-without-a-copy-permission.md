# A replacement whose copy was blocked never got back the writes that its restart dropped

**Found by** a tester, which is a model.

**Symptom.** A replacement received all writes, but its rebuild did not fit. It crashed just after an acknowledged write, and restarted. When its mirror was destroyed 20 s later,
the salvage lost that write.

**Cause.** The rejoin drops unsettled blocks (E5) and reserves their space. Only a copy pass returned them, and the manager permits none while the rebuild is blocked or deferred.

**Fix.** A `syncing` replica that has no permission after 1 s copies the reserved blocks, which need no new space.

**Test.** `FullDriveRejoinTest.DroppedBlocksReturnWithoutACopyPermission`.

**Cost.** A little copy traffic without a permission.

**Still open**, by reading. An unsettled discard has no reservation, and a second restart before that copy ends the reservations. Such blocks wait for the permission.
