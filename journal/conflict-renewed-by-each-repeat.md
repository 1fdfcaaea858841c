# A reservation conflict was repeated for ever

**Found by** a tester, which is a model.

**Symptom.** A fio job that had once met a reservation got `EPERM` at every later run, also after the release.

**Cause.** fio sends no `NBD_CMD_DISC`, so the record of the refused write stayed. It failed the next run's equal write, which left such a record again.

**Fix.** When a connection ends, the record of a refused write is removed if the peer has read the reply and is known to be the client itself.

**Test.** `test_conflict_that_a_client_has_read_does_not_outlast_the_reservation` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None. A client that is unidentified, or leaves the reply unread, still renews the record, because it may be resending. That is an expected failure.
