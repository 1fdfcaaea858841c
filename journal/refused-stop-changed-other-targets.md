# A refused `target stop` changed the other targets

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** After a refused `target stop A B`, a draining A stayed out of service, or a drained drive of A took replicas
  again.
- **Cause:** The command line stopped one target at a time. Its only undo was a resume, which also ends drains and
  probation.
- **Fix:** The manager checks and changes all targets of a stop or drain in one step. A failed `--exec` command cancels only
  the stop.
- **Test:** `tests/cluster/test_planned_stop.py::test_refused_or_failed_stop_keeps_a_drain`.
- **Cost:** Two optional request fields. While an older manager leads, a refused command leaves the earlier targets changed.
