# After a leader change, an unavailable volume used 0 bytes

**Found by** a tester, which is a model, on real processes.

**Symptom.** All replicas of a volume were down and the manager restarted. `volume list` showed `0 B` for 8 MiB of data, while the operator chose between a salvage and a deletion.

**Cause.** Used sizes live in the leader's memory, and a group without a report counted as empty.

**Fix.** `used_bytes` is absent, and printed as `unknown`, until each group that the leader inherited has reported.

**Rejected.** Treating every group without a report as unknown. A new volume would then lack the field for up to 25 s in plain use, although its groups are known to start empty.

**Cost.** A program must expect the field to be absent after a leader change. An earlier manager omits a zero on the wire, so the new command prints `unknown` for its empty volumes.

**Test.** `test_new_leader_states_no_used_size_without_a_report`.
