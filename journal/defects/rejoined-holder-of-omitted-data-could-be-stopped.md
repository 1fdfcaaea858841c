# A rejoined holder of omitted data could be stopped, and its blocks counted as lost

**Found by** a tester, which is a model, on real processes.

**Symptom.** A full mirror with the only data of some blocks returned as `syncing`. The status still listed those readable blocks as lost. `target stop` accepted that mirror, and reads then failed.

**Cause.** The other replica had listed the blocks during the absence, and only a stored repair removed them. The check of a stop skipped every `syncing` replica.

**Fix.** A listed block whose repair lacks only space is no longer counted, as was already so for torn blocks. The stop of a rejoined replica is refused while all `in_sync` ones have omitted data.

My first version still failed the tester's script: the replica erased its record of omitted data again, because it skipped all listed blocks. The second never
removed them from the list, so the full replica could not move to a new target. They now leave it once an `in_sync` replica has them.

**Cost.** That stop is refused even if the replica lacks those blocks too.

**Tests.** `FullMirrorsMergeTest.OmittedBlocksCountAsUnreadableOnlyWhileTheirHolderIsAbsent`, which failed before, and `test_holder_of_omitted_data_keeps_it_available_after_a_restart`.
