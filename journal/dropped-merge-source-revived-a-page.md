# An outdated map page returned after the record had dropped its merge

- **Found by:** A model, by reading the code. Unit tests of the manager and the target showed one half each; it was not run on real processes.
- **Symptom:** A replica from an image merges with a damaged map page and without a witness. If 32 further merge sources follow before it marks the
  blocks of that page as lost, and the fault then ends, the page returns old data. That takes at least 16 restarts that each interrupt a merge.
- **Cause:** Only that merge's entry in `recent_merge_sources` [forbade the page](outdated-page-restored-old-data.md). The later entries have a witness.
- **Fix:** When the record drops such an entry, it lists the drive in `outdated_page_drive_checksums`. The drive stays there until an epoch is
  planned after one that it has served `in_sync` without suspect blocks, or until its replica is deleted.
- **Tests:** `DroppedMergeSourceTest.RecordListsTheDriveUntilItHasServedWithoutDamage` and `SkippedPageTest.PageStaysLostAfterTheRecordHasDroppedItsMerge`.
- **Cost:** One optional field. While a drive is listed, transient faults of its pages are final. A manager of an earlier release drops the list.
