# A format or removal accepted the last intact copy of a block

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A rebuild met a corrupt block, and the status asked for the crashed target. `drive format --force` and
  `target remove` accepted its drive.
- **Cause:** Both looked only at the health, which is `ok` with an unreadable block.
- **Fix:** The [shared rule](drain-reported-before-rebuild.md) includes the former replicas that R8 keeps. A drain of such
  an absent drive fails with that reason, because no copy can end it.
- **Test:** `tests/cluster/test_needed_drives.py::test_drive_with_the_last_intact_copy_of_a_block_is_kept`.
- **Cost:** Such a drive needs `--assume-lost` if it is really dead. While the cluster is unavailable, `--force` refuses
  even a drive of the cluster that the metadata does not list.
