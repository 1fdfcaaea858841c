# A planned stop deferred the rebuild of a dead target

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** With three copies and one target stopped, another died. Its copy was not rebuilt until the deferral ended.
- **Cause:** One stopped original withheld the permission of every replacement.
- **Fix:** Each stopped original defers one copy, and the status classifies the group by the same count.
- **Test:** `tests/cluster/test_planned_stop.py::test_stop_defers_no_rebuild_of_another_target`.
- **Cost:** None.
