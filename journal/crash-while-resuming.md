# A crash while resuming, or a full state directory, failed an unfenced export

**Found by** two testers (models). The export was `failed` with "attachment N has been fenced" or "No space left on device".

**Cause.** The manager replaced the attachment at once, and the daemon saved the new id only after the fence. A failed save detached the export.

**Fix.** The idempotency key of a resume follows from the saved instance and attachment ids, so the next process gets the same attachment. A process
uses it only once its id is saved, so no two processes write with one attachment. A failed save is retried. Saving a random key first was
rejected, because a full directory prevents that too.

**Tests.** `test_crash_before_the_new_attachment_is_saved_fails_no_export` and `test_start_with_a_full_state_directory_fails_no_export`.

**Cost.** IO waits for as long as the directory is full.
