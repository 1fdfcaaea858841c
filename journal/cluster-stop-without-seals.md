# `cluster stop` succeeded although IO continued

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The manager was cut from the targets. The command printed "0 of 4 drives are sealed" and "the targets serve
  no IO", and exited with 0.
- **Cause:** It returned success after its timeout, whatever was sealed.
- **Fix:** It fails if a group has no replica that is sealed or known to have stopped, and names the unsealed targets.
- **Test:** `tests/cluster/test_planned_stop.py::test_cluster_stop_fails_while_a_group_may_serve_io`.
- **Cost:** None.
