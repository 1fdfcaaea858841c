# A repeated drive removal skipped the reload

**Found by** a tester, which is a model.

**Symptom.** Once `--reload-exec` had failed, each repetition of `drive remove` failed, because the target still had the drive open.

**Cause.** The command took the absence of the entry in `drives` for a completed release.

**Fix.** It reloads the target whenever the configuration lacks the drive and the target still reports it.

**Cost.** None.

**Test.** `test_repeated_removal_reloads_the_target` in `tests/cluster/operations/test_drive_command_guards.py`.
