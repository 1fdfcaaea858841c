# An HTTP deletion that was retried across a metadata recovery deleted a newer volume

**Found by** a tester, which is a model.

**Symptom.** A `DELETE` with an `Idempotency-Key` succeeds, the name is reused, and the metadata is lost and recovered. A retry with
the same key deleted the new volume.

**Cause.** The recovery loses the command log. A resend of the command line states the end of the log at its first transmission,
and is refused. An HTTP retry looks like a new command.

**Fix.** Until the log is full again, the manager refuses a deletion with an unknown HTTP key and no `volume_id`. The refusal is
not logged, so the same key works with that id. Storing the keys on the drives would be exact, but needs a new record.

**Cost.** For 8,192 commands after a recovery, new deletions with a key need `volume_id` too. Release 1.0.0 has no such header.

**Still open.** Other requests run again. `volume_id` does not order two updates of one volume, and a refused fence would block
a failover.

**Tests.** `test_http_deletion_retried_across_a_metadata_recovery_keeps_a_later_volume`, and the expected failure
`test_http_update_retried_across_a_metadata_recovery_keeps_a_later_setting`
