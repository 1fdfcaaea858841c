# A local `cluster restart` ended the etcd quorum beside a learner

**Found by** a tester, which is a model, on real processes.

**Symptom.** After an interrupted replacement, the repetition stopped one of the two voters. Neither it nor `cluster up` started that voter again.

**Cause.** The running learner counted toward the quorum.

**Fix.** Before it stops a member, the restart starts the stopped ones and promotes a learner. A start whose running members reach no quorum within 30 s starts
the others on their own data.

**Cost.** None in plain use.

**Test.** `test_local_rolling_restart_keeps_the_etcd_quorum_beside_a_learner`, the former expected failure.
