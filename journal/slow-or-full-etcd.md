# A slow or full etcd left no leader

**Found by** the developers, which are models, in a fault test. The manual listed it as a limit.

**Symptom.** With 1.5 s per sync, etcd kept committing, but the term ended after 5 s and the next began 24 s later. With 3 s, the next term
failed too. After etcd had reached its quota, no manager led until an operator ran `etcdctl`.

**Cause.** The timeouts grew only with completed writes, and the first slow one took longer than the initial timeout. etcd also fails a
request after about 5 s, although it may still apply it. Its quota alarm stays raised even if old revisions were the only cause.

**Fix.**
- While a member answers and reports no error, the time without progress counts as write latency. That does not apply while heartbeats
  succeed, so a [leader whose commits fail](leader-with-failing-commits.md) still yields.
- A commit that has timed out is confirmed by a local read of its sequence.
- A standby measures the latency with writes of its own, so a dead leader's last value delays the takeover by at most 15 s.
- A slow commit does not count against a drive's 5 s for confirming an epoch. That had excluded healthy drives.
- On the alarm, each manager compacts etcd, defragments its members one at a time, and disarms it.

**Tests.** `SlowCommitTest`, `test_leader_stays_*` and `test_target_fails_over_after_the_history_has_filled_etcd`.

**Cost.** If etcd hangs in its drives, the leader steps down after 95 s instead of 5 s.

**Failed attempt.** With 1.5 s per sync and the recommended election timeout of 500 ms, the term was often lost. The leader now also stays
while a majority of the members runs without a leader, and a standby does not count silence during which its own writes fail. That keeps
the term for 95 s, but 5 of 12 runs still committed no failover within 120 s. `test_target_fails_over_with_etcd_syncs_above_its_election_timeout`
is the expected failure. With a timeout of 5 s every run passed, but etcd then needs over 5 s to replace a dead leader.

**Still open.** A failover needs two commits (E1). It took 18 s at 1.5 s per sync, and an etcd whose current keys exceed its quota commits
nothing. `test_leader_stays_and_fails_a_target_over_with_10_s_per_etcd_sync` and `test_target_fails_over_while_current_keys_exceed_the_quota`
are expected to fail. The second also shows that the failover follows by itself once keys are deleted.

No failover can precede its commit. A leader whose request is unanswered has the same state if etcd is slow, and if etcd has elected another
manager that it cannot reach. In the second history, that manager issues the same epoch number with other replicas. Numbers that were reserved
beforehand would not tell the next leader which replicas have served. So the group waits, and its IO fails at the timeout, without wrong data.
Only a second consensus among the targets could avoid that wait.

etcd does not count nested transactions towards its quota before it applies them. A commit can therefore exceed the quota by up to 1 MiB,
and the next heartbeat raises the alarm.
