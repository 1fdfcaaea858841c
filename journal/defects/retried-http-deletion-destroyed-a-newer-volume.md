# A retried HTTP deletion destroyed a newer volume

**Found by** a tester, which is a model, on real processes.

**Symptom.** An HTTP client repeated a `DELETE` or purge with its `Idempotency-Key` after 8,300 other commands. It destroyed a newer volume
with that name.

**Cause.** The command log keeps 8,192 keys, and an HTTP retry does not state when it was first sent. The manager executed the unknown key
against the name.

**Fix.** A deletion, retention or purge with a key requires `volume_id`. The id does not protect a volume that has been undeleted since, so
each volume also keeps the keys of its last 16 renames, retentions and undeletes. The prompt of `volume purge` had the same mistake: it
bound no id unless exactly one deleted volume had the name. It now fails before the prompt in the other cases.

**Rejected.** Keeping keys for a time only moves the limit. Requiring the id only after the log has dropped a key would let a client pass
its tests and fail in production.

**Cost.** HTTP clients that send a key with these three requests must add `volume_id`, or they get status 400. A retry of a retention can
still act again if it is older than the log and than 16 name changes of its volume.

**Test.** `test_http_deletion_with_a_key_requires_a_volume_id` and `LateRetryTest.DeletionUndoesNoUndelete`.
The remaining case has [its own entry](late-http-retry-reverted-a-later-change.md).
