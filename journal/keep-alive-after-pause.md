# A pause of the daemon expired a Keep Alive that had arrived in time

**Found by** a tester, which is a model.

**Symptom.** After a pause of 4 s, the daemon closed a controller whose Keep Alive lay unread in its socket.

**Cause.** The timer ran before the socket was read.

**Fix.** The 1 s of granularity starts when the timeout is noticed, and the socket is read meanwhile.

**Test.** `test_keep_alive_that_arrives_during_a_pause_counts` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None.
