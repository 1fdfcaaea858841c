# An interrupted `cluster restart` could not be repeated

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a hangup of its terminal, a target stayed in its planned stop. The repetition refused the degraded health.

**Cause.** Nothing distinguished the stop of a restart from that of an operator, which a rolling restart must not end.

**Fix.** The manager records the incarnation that a restart has stopped. `cluster restart` first completes such restarts. A later `target stop` makes the stop
an operator's.

**Rejected.** A signal handler covers neither SIGKILL nor the loss of the workstation.

**Cost.** That target restarts twice.

**Test.** `test_rolling_restart_can_be_repeated_after_a_hangup`, the former expected failure.
