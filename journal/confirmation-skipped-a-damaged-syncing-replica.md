# A confirmed replica served without the write of a syncing one

- **Found by:** The simulator's coverage search, with seed 91612 (`--faults last_commit_rot --destroy-data`) at 6704c118.
- **Symptom:** The last commits and the watermark of the only `in_sync` replica were zeroed in a power loss. After `confirm-drives`, an
  acknowledged write was lost, although the `syncing` replica had it and was reachable.
- **Cause:** A `syncing` replica with a damaged map was no source of a merge, so the confirmed one served alone.
- **Fix:** Unless a member has a witness, the merge reads it like a rolled-back member. It proves nothing, and supplies what it has
  received since it joined. It leaves the merge if it reports its damage again, as an earlier release does.
- **Tests:** `ConfirmedReplicaMergesOnceWithADamagedSyncingOne` and `SyncingSourceWithADamagedMapSuppliesItsWritesToAMerge`. The seed passes
  with the fix applied to 6704c118.
- **Cost:** One more merge in that case.
