# A throttled ublk device stalled all volumes in a planned restart

**Found by** a tester, which is a model.

**Symptom.** With 40 MiB in flight at 1 MiB/s, a planned restart delayed a read of another volume for 38 s.

**Cause.** The drain of a ublk queue had no deadline.

**Fix.** It cancels the requests once only those that wait for the limit remain. They have sent nothing, and the driver reissues them to the next process.

**Test.** `test_throttled_requests_do_not_delay_a_planned_restart` in `tests/guest/test_device_connections.py`.

**Cost.** None.
