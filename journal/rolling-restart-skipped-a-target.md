# `cluster restart` silently skipped a paused target

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** It printed "every process has restarted", and the target kept its old process.
- **Cause:** The plan omitted the targets that were down at its start, and nothing looked at them again.
- **Fix:** At the end it restarts those that are in service by then, and names the others.
- **Test:** `tests/cluster/test_planned_stop.py::test_rolling_restart_includes_a_target_that_was_silent_at_its_start`.
- **Cost:** None.
