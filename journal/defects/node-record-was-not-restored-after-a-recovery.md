# A daemon did not store its NBD names again after a metadata recovery

**Found by** a developer and a tester, which are models. It was a gap in [the record in the manager](lost-state-directory-let-an-old-client-write.md).

**Symptom.** Long after a recovery, the daemon crashed and lost its state directory. QEMU's old write then replaced another node's.

**Cause.** The daemon took its record for stored for as long as it ran, and a recovery rebuilds no such record.

**Fix.** It repeats the record to each new leader, which ignores an unchanged one. At its limit of records, the manager removes those of running daemons last.

**Cost.** One request of each daemon with NBD exports at a change of the leader.

**Test.** `test_running_daemon_restores_its_record_after_a_metadata_recovery` in `tests/cluster/frontend/test_lost_daemon_state.py`. The tester saw a test of the same sequence fail.
