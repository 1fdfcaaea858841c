# A refused `drive remove` had already closed the drive

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The command failed with "group 1 depends on drive", but had unlisted and closed that drive. The salvage that
  the error advised then lost nearly all blocks.
- **Cause:** The command line decided by itself that the drive was unused, and edited the configuration before it asked the
  manager.
- **Fix:** `release_drive`, which `drive replace` uses too, edits nothing while the manager's `dependent_group_count` is
  above 0. The error no longer advises a salvage.
- **Test:** `tests/cluster/test_needed_drives.py::test_refused_drive_removal_leaves_the_drive_in_service`.
- **Cost:** One optional field in the status.
