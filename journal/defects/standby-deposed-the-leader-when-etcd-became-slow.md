# A standby deposed the running leader when etcd became slow

**Found by** `test_leader_stays_and_fails_a_target_over_with_1500_ms_per_etcd_sync`, which had failed once on a busy machine. It failed 3 of 40 repetitions at a load average of 50 to 90.

**Symptom.** Each sync of etcd began to take 1.5 s, and a target died at once. A standby took over, and the failover of the target then waited over 20 s for the new term.

**Cause.** The takeover delay grows only once a manager has measured a slow write. So a standby sent its takeover 1 s after the last fast heartbeat, on condition that no other
heartbeat preceded it in etcd's log. In each failed run the takeover came first: its standby saw no heartbeat for 9 to 12 s. The explanation is inferred: a member forwards a
request only between its syncs, and the commit of the failover kept the leader's member in one.

**Wrong guess.** That the busy machine had paused the leader. Its log shows no pause.

**Fix.** While no slow write is known, a standby first commits a probe within 200 ms. If a probe fails although an earlier one was applied, etcd is slow, and the delay grows.
An etcd that is electing its own leader applies no late probe, so that case gets no longer delay.

**Rejected.** One probe with a growing timeout. It counts etcd's election as latency, which prolongs the failover of a server that ran both leaders.

**Cost.** One commit for each takeover. The first command after the freeze of a leader and an etcd member took 1.07 and 1.13 s. A standby of an earlier release still takes over at once.

**Tests.** `test_takeover_does_not_overtake_a_heartbeat_that_a_slow_sync_delays` failed 3 of 3 runs before the fix, and passed 7 of 7 after it. The first test then passed 52 of 52.
