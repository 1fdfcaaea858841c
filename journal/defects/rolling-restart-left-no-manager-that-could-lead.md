# `cluster restart` left no manager that could lead

**Found by** a tester, which is a model, on real processes.

**Symptom.** With a wrong etcd address in all configurations, the command restarted both standbys and then the leader.

**Cause.** A standby counted as returned after a TLS handshake, and the health of the cluster does not depend on a standby.

**Fix.** A manager states with each answer whether it has yet to read the election. The command waits until it has, and fails if the manager reports a problem
with its store. The absence of a problem alone would prove nothing, because one is reported only after 2 s.

**Remainder.** A standby whose wrong setting leads to another working, empty store has read an election too. The command stops only if that manager has already
reported its metadata as lost.

**Cost.** Up to 1 s more for each manager.

**Test.** `test_rolling_restart_keeps_the_leader_if_the_standbys_cannot_use_etcd`, the former expected failure.
