# Concurrent `drive add` commands lost entries

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** Six commands all succeeded, and one drive was listed.
- **Cause:** Each read `drives`, formatted, and wrote the old list plus its drive. `drive replace` and `drive remove` did
  the same.
- **Fix:** `edit_drive_list` reads and writes the list under a lock on the directory of the configuration.
- **Test:** `tests/cluster/test_needed_drives.py::test_concurrent_additions_list_every_drive`.
- **Cost:** Concurrent additions to one target format in turn.
