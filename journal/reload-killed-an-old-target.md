# A drive replacement ended a target of release 1.0.0

**Symptom.** A tester, which is a model, found this on real processes.
With an upgraded manager, `drive replace` sent SIGHUP to a target of release 1.0.0, which exited and stayed down.

**Cause.** `apply_drive_list` recognized that release by an empty version, but a newer manager reports `1.0.0` for it. `drive remove` shares the code.

**Fix.** Both values select a restart.

**Cost.** Commit 7ba0b0d reports the same version, so its targets are restarted too, which needs `--exec` outside a local cluster.

**Test.** `test_replacement_restarts_a_target_of_an_earlier_release_under_an_upgraded_manager`.
