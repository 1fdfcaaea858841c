# An immediate NBD_CMD_DISC counted as an interruption

**Found by** a tester, which is a model, on real processes.

**Symptom.** A health check connected, sent `NBD_CMD_DISC` and closed. After a detach, the next export had a new name.

**Cause.** The daemon read no request while it identified the peer, so the connection ended with unread input.

**Fix.** `NBD_CMD_DISC` does not wait for the identification. [The drain of a planned restart](disconnect-during-a-drain.md) had the same mistake.

**Test.** `test_export_keeps_its_name_after_clients_that_only_disconnect`.

**Cost.** None.
