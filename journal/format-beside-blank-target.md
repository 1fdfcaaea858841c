# A manager without its metadata allowed the format of a last copy

**Found by** a tester, which is a model. A reinstalled manager saw one blank target and reported `ok`, so `drive format --force` erased the stopped ones.

**Cause.** The guard distrusted only metadata with no target at all.

**Fix.** It also refuses if the manager knows neither a volume nor the drive's target. That alone missed metadata in which volumes had been
created anew. So the command also reads the records of an unlisted drive, through a wrapper that discards the writes of the store's recovery.
It refuses if they have another history id, or, without such ids, if the manager knows none of the drive's volume UUIDs.

**Tests.** `test_manager_without_metadata_beside_a_blank_target_confirms_no_format` and `test_format_is_refused_for_a_drive_of_the_lost_history`.

**Cost.** In a cluster without volumes, the drive of a removed target needs `--skip-last-copy-check`. So does a removed drive of
release 1.0.0 whose volumes were all deleted. The check takes as long as opening the drive.
