# A manager without its metadata allowed the format of a last copy

**Found by** a tester, which is a model. A reinstalled manager saw one blank target and reported `ok`, so `drive format --force` erased the stopped ones.

**Cause.** The guard distrusted only metadata with no target at all.

**Fix.** It also refuses if the manager knows neither a volume nor the drive's target.

**Rejected.** Reading the drive's own records, because opening a store writes to the drive. So if the operator has also created volumes in the new
metadata, the drive looks like one of a removed target, and `--force` formats it.

**Test.** `test_manager_without_metadata_beside_a_blank_target_confirms_no_format`.

**Cost.** In a cluster without volumes, the drive of a removed target needs `--skip-last-copy-check`.
