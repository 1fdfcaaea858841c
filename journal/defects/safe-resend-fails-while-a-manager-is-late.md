# A safe resend fails while a restarted daemon waits for a manager

**Found by** a tester, which is a model. It is a regression of the [timeout for a resuming export](io-had-no-timeout-without-a-manager.md).

**Symptom.** Two writes of one block were unanswered at a crash, and nobody read it. The manager was over 2 s late, and the resend of the first got `EIO`.

**Cause.** The `PendingAttachment` does not know the volume's `attach_count`, so it reports another attachment, and the resend asks no manager.

**Not fixed.** Saving that count in the export's record should let the resend wait for its query, as on a running export.

**Test.** `test_resend_of_an_unread_write_succeeds_after_a_crash` in `tests/cluster/frontend/test_late_manager_after_restart.py` is an expected failure.
