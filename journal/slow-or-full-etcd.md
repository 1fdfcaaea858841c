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

**Wrong guess.** A passing run at 1.5 s seemed to show that this was all. With etcd's election timeout at 500 ms, five of six further runs
lost the term, and with 5 s none did. So that timeout has to exceed the sync time, as the deployment guide says.

**Still open.** A failover needs two commits (E1), so with seconds per sync it cannot end within the IO timeout. It took 18 s at 1.5 s.
`test_leader_stays_and_fails_a_target_over_with_10_s_per_etcd_sync` is expected to fail. An etcd whose current keys exceed its quota commits
nothing.
