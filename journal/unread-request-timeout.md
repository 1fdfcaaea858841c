# Requests behind a connection's limit took several timeouts

**Found by** a tester, which is a model.

**Symptom.** With an unavailable volume and over 64 MiB outstanding, NBD and NVMe requests failed in batches after 10, 20, 29 and 39 s.

**Cause.** A timeout started when the request was read.

**Fix.** When a request times out on a connection that is at its limit, up to a full queue of the next requests counts as having waited since the connection
stopped reading. That ends when the input is empty, or has been for 1 s in all between large writes. Without that total, a tester saw by reading, a steady
writer got 500 errors after the volume had returned (`test_new_requests_do_not_share_the_timeout_of_a_backlog`).

Another tester's writer never let the input run empty, and got errors for 20 s after the outage. Now a request that is read more than 1 s after the timeout gets
the time since then as a timeout of its own, and at least 2 s once any write has succeeded (`test_steady_writer_gets_no_error_after_the_outage`). Ending the
backlog at that success was rejected: it may come from another group.

A deadline from the arrival was rejected. Writes wait in the client, where their arrival cannot be seen, and it would fail the queue of a slow but working
volume.

**Test.** `test_requests_behind_the_limit_of_a_connection_share_one_timeout` in `tests/cluster/test_request_timeouts.py`.

**Cost.** A request that joined such a backlog later fails with it, before its own 10 s, even if its group is available.
