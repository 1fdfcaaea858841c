# A pause of the daemon shortened the timeout of a resend

**Found by** the simulator ([seed 7100083198](failing-seeds.md)).

**Symptom.** A resent NBD write to an unavailable group failed after 5.6 s of the daemon's running time.

**Cause.** The transmissions of a request share one timeout, and their durations included pauses. So did the deadline of a request that waits behind a resend.

**Fix.** Both use the client's running time.

**Test.** `test_pause_of_the_daemon_does_not_count_towards_the_timeout_that_resends_share`. The seed was not replayed, because the code has changed.

**Cost.** Two virtual calls for each request.
