# The status advised a backup for a block that an excluded replica had intact

**Found by** a tester, which is a model, on real processes.

**Symptom.** A target was cut from the data network and evicted, and the rebuild found a corrupt block on its mirror. `lost_blocks` did not name that target.

**Cause.** It named only drives that the manager could not reach, but a former replica also does not rejoin while it is excluded or quarantined.

**Fix.** Such blocks are listed under `target_link_failed` while the target is excluded, and the action of `lost_blocks` names each replica that is not up.

**Test.** `test_status_names_an_excluded_replica_that_has_the_block`. It was an expected failure that waited for `lost_blocks`, and now accepts either cause.
