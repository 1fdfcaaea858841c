# A limit that was never reached turned the front end's timeout off

**Found by** a tester, which is a model.

**Symptom.** With `--iops-limit 1000k` and paused targets, a read behind a resend failed after 18.5 s.

**Cause.** The timeout counted no time if the volume had any limit.

**Fix.** It stops only while IO of the attachment waits for a limit.

**Test.** `test_limit_that_is_not_reached_leaves_the_timeout_behind_a_resend` in `tests/cluster/test_request_timeouts.py`.

**Cost.** None.
