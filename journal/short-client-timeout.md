# A client with a short timeout resent for ever

**Found by** a tester, which is a model.

**Symptom.** An NBD client that closed and resent after less than 10 s never got the error of an unavailable volume. The simulator had found it first, and its
hosts' timeouts had been raised.

**Cause.** Each resend had a new timeout.

**Fix.** The export adds up the time of the cancelled attempts at each range, unless IO was waiting for a limit. After 9.75 s, the next attempt gets half of the
client's timeout. Failing it at once would also fail it after the volume has returned.

**Test.** `test_client_with_a_short_timeout_gets_the_error_of_an_unavailable_volume` in `tests/cluster/test_request_timeouts.py`.

**Cost.** None.
