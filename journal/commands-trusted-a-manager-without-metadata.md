# A drain and a format trusted a manager that knew nothing

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** While the manager waited for `recover-metadata`, `drive format --force` erased a last copy and `target drain`
  printed "is drained". The drain did so too while the manager was cut from the targets.
- **Cause:** Both read a missing drive, or missing counts, in the status as "no replicas".
- **Fix:** A missing `dependent_group_count` means unknown. A format is refused while the cluster is unavailable or lists no
  target. A drain ends only on the count of a drive that is not shown as `up`, and fails if the drain itself was lost. A
  rebalance repeats its request until one starts no move.
- **Test:** `tests/cluster/test_needed_drives.py::test_manager_without_metadata_confirms_no_drain_and_no_format`.
- **Cost:** None.
