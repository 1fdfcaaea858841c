# The retries of a valid write behind nbdkit never succeeded

**Found by** a tester, which is a model. It was a regression from [the longer retention for relays](resend-from-behind-a-buffering-relay-replaced-newer-data.md).

**Symptom.** With no fault, a second QEMU behind nbdkit repeated a write that was 600 writes before the end of the first. All 2,000 attempts got `EIO`, and none did in release 1.2.0.

**Cause.** Each repeat of such a record renewed the resend window, in which it applied to any write.

**Fix.** A record renews a window only once. And a client that resends does so first, so these records no longer apply after a session's first write that repeats none.

**Cost.** A client with over 512 requests outstanding behind a relay must resend before any new write, and in its original order: the resend of a write that never arrived looks new. A tester found that, and `test_resend_from_a_deep_queue_replaces_no_later_write` is its expected failure.

**Test.** `tests/cluster/frontend/test_repeat_behind_nbdkit.py`, which the tester saw fail, and `RelayedQueueTest`.
