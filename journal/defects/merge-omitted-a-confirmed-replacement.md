# A merge omitted a confirmed replacement, and the map repair then lost its blocks

**Found by** a tester, which is a model, on real processes. Release 1.2.0 has it too.

**Symptom.** The complete replica had a damaged map page, and it and its `syncing` mirror rebooted. The operator confirmed all drives while that mirror was in a planned
stop, or within 30 s of a failure of their link. The mirror became diverged, and all 113 blocks of the page were marked as lost.

**Cause.** A complete replica merges without a `syncing` one that is excluded or disconnected. With a witness that is harmless, but an epoch that relies on a confirmation
leaves each omitted member diverged (M6). A confirmed replica with an intact map already needed all reachable members; one with a damaged map did not.

**Fix.** If no `in_sync` replica has a witness, the merge includes every reachable member that has a proof.

**Cost.** The merge waits while their link is really down.

**Test.** `test_map_repair_uses_a_confirmed_replacement`, whose two faults failed before the fix.
