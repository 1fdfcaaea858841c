# An automatic salvage waited for an operator although the complete replica had returned

**Found by** the simulator, with `--destroy-data` and wider settings, in seed 100000100082.

**Symptom.** A write reached only a `syncing` replica, and became corrupt there. The `in_sync` replica crashed and returned with a witness. The automatic salvage
still found no source for the block, and the group stayed unavailable.

**Cause.** The salvage chose the highest version of a continuous source, and gave up because it was damaged. It never asked whether the complete source disproved it.

**Fix.** A damaged, unsettled version counts as undecided if a complete source with a proof has a lower one (R4). It costs nothing.

**Test.** `AutomaticSalvageTest.ReturnedMirrorDisprovesACorruptWriteOfTheSuccessor`.
It fails without the fix.
