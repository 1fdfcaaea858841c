# `target stop` accepted a last copy whose target was silent

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The command arrived during a 2 s pause of the target, and reported that it serves no IO. It then served the
  only `in_sync` replica.
- **Cause:** The check and the wait skipped every unreachable drive.
- **Fix:** They skip only a drive that is known not to serve: a failed, hung, sealed or missing drive of a connected target,
  which a restart may repair.
- **Test:** `tests/cluster/test_planned_stop.py::test_stop_is_refused_for_a_last_copy_on_a_silent_target`.
- **Cost:** `target stop` is also refused for a dead target with a last copy.
