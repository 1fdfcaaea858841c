# The last-copy check asked the manager of another cluster

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** With `$TWINBLOCK_CLUSTER` set to a second cluster, `drive format --force` erased the last copy of a group.
- **Cause:** That manager did not list the drive, which counted as safe. `drive remove` and `drive replace` compared only
  the name of the target.
- **Fix:** All of them compare the cluster id of the session with that of the target's configuration.
- **Test:** `tests/cluster/test_needed_drives.py::test_drive_commands_do_not_ask_another_cluster`.
- **Cost:** None.
