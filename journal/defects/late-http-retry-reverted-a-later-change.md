# A late HTTP retry reverted a later change

**Found by** a developer, which is a model, by reading the fix of the retried deletion.

**Symptom.** A keyed `/delete-and-retain` was retried after an undelete, 8,192 other commands and 16 name changes. It deleted the volume again, which was then purged.
A retried update, rename, undelete, fence, salvage, drain, confirmation or stop could act again in the same way, also after a forced recovery.

**Cause.** The command log drops old keys. The command line states the end of the log at its first transmission, so the manager can distinguish a dropped key from a new
one. An HTTP request stated nothing.

**Fix.** The status has `command_sequence`, and the header `Command-Sequence` passes it to the same check. A keyed request requires it, unless it is in a short list of
requests whose second execution reverts nothing. A new command therefore requires it by default.

**Rejected.** The naming revision as a precondition covers three commands, is 0 below feature level 4, and each other command would need a precondition of its own.
Keeping every key has no bound, and a forced recovery still loses keys.

**Cost.** A client that sends a key with those requests must add the header, or it gets status 400. It needs one more request for the value.

**Remainder.** `/v1/recover-metadata` has no log to compare with. Its retry after a second loss of the metadata runs again, unless `Target-Set-Id` stops it.

**Test.** `test_keyed_http_request_that_can_revert_a_change_requires_the_command_sequence` failed without the fix, with status 200 for the retention.
`test_http_retention_whose_key_is_unknown_after_a_recovery_is_not_executed` and `LateRetryTest.DeletionUndoesNoUndeleteAfterManyRenames`, the former expected failure, send the sequence.
