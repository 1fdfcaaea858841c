# A reservation conflict was repeated for ever

**Found by** a tester, which is a model.

**Symptom.** A fio job that had once met a reservation got `EPERM` at every later run, also after the release.

**Cause.** fio sends no `NBD_CMD_DISC`, so the record of the refused write stayed. It failed the next run's equal write, which left such a record again.

**Fix.** When a connection ends, the record of a refused write is removed if the peer has read the reply and is known to be the client itself.

A client that left the reply unread still renewed the record. A write that arrives while the node already lacks access was aborted by nothing, so its record no
longer fails a resend. The daemon could not tell that resend from a command that the client had held until the release. A preempted node keeps the old rule.

**Test.** The two tests of conflicts in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None. An unconfirmed write from before the reservation still gives an equal one a conflict, because that may be its resend.
