# Safe resends timed out behind each other

**Found by** three testers, which are models: through NBD, through NVMe/TCP, and as an intermittent failure of
`tests/guest/test_ublk_recovery.py`.

**Symptom.** After a daemon crash or a lost connection, resends that overlapped nothing failed after 9.75 s on a healthy cluster, as did reads behind them.

**Cause.** Each resend ran alone on its export and made its own query of the manager, and each query is a metadata commit.

The guest test is the same bug. At 7ba0b0d it failed with 100 ms added to each sync of the manager: writes to many sectors failed together, no refusal
was logged, and the manager had made 120 commits. Its form from before 59f06eb failed in the same way on a busy machine, with no added delay.
With the fix, that form still failed at its 20th crash, for the reason that 59f06eb gave: a logged refusal at sector 0, which the test had read while
fio had two writes to it in flight. So it was not restored.

**Fix.** A resend excludes only the IO that overlaps it. One query runs at a time, and its answer serves every resend that had started before it was
sent. A resend now waits 1.5 s, not 0.5 s, for an answer that does not decide its result, because without that answer its original
can fail a later write.

**Test.** `test_deep_queue_of_resends_succeeds_with_slow_metadata_commits` in `tests/cluster/test_resend_checks.py`.

**Cost.** While a resend is in progress, each request is also entered in an index by range. At the start of a manager outage, IO that overlaps a resend
can wait 5 s, not 0.5 s. Resends that overlap each other still take one query each.
