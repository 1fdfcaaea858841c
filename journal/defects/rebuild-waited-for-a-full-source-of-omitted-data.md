# A rebuild never ended if only a `syncing` replica had the omitted data

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two full mirrors had each omitted other blocks, and one restarted. Two empty targets then stayed `syncing`, and the status said that no drive had space.

**Cause.** A destination that fetches a block from a third replica also repairs its source, in case it leaves as surplus. It excused a full source only if the group had no surplus member, and counted the `syncing` ones.

**Fix.** Only `in_sync` replicas count. While they are fewer than the copies, one of the completed destinations stays, and each of them has the block.

**Cost.** None.

**Tests.** `FullMirrorsMergeTest.CopyCompletesIfOnlyASyncingReplicaHasTheOmittedData`, which fails without the fix, and `test_holder_of_omitted_data_keeps_it_available_after_a_restart`.
