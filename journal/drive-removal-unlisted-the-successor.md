# The removal of a dead drive unlisted its successor

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The successor had the device name of the dead drive, and was listed by a symbolic link. After `drive remove`
  of the dead drive, it was missing at the next restart.
- **Cause:** The command erased every entry of `drives` that resolved to the last path of the dead drive.
- **Fix:** Links are resolved only for a drained drive, which is known to be at its path. For any other, only the entry with
  that very name is erased.
- **Test:** `tests/cluster/test_needed_drives.py::test_removal_of_a_dead_drive_keeps_the_successor_with_its_device_name`.
- **Cost:** None.
