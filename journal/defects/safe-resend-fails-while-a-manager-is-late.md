# A safe resend fails while a restarted daemon waits for a manager

**Found by** a tester, which is a model. It is a regression of the [timeout for a resuming export](io-had-no-timeout-without-a-manager.md).

**Symptom.** Two writes of one block were unanswered at a crash, and nobody read it. The manager was over 2 s late, and the resend of the first got `EIO`.

**Cause.** The `PendingAttachment` does not know the volume's `attach_count`, so it reports another attachment, and the resend asks no manager.

**Fix.** The resend waits for the attachment, within its timeout, before it is judged. It could not have been written earlier.

**Rejected.** Saving the count in the export's record. The resend would still get `EIO` after the 5 s of its query.

**Test.** `test_resend_of_an_unread_write_succeeds_after_a_crash` in `tests/cluster/frontend/test_late_manager_after_restart.py` was the expected failure.
