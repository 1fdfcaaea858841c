# A reordered resend from a deep queue behind a relay replaced newer data

**Found by** a tester, which is a model.

**Symptom.** A client had over 512 requests outstanding when its relay ended. It first resent a write that had never arrived, and its next resend replaced newer data.

**Cause.** The records before a relay's last 512 replies [applied only until a connection's first new write](retries-behind-nbdkit-never-succeeded.md), also if the daemon had seen the deep queue.

**Fix.** Once a connection has had a request waiting behind 512 running ones, all its 16,384 records apply to any write. A client that fills its queue shows that at once.

**Cost.** Such a client can fail later equal writes with 16,384 records instead of 512, if it stays connected or ends without `NBD_CMD_DISC`. The records can still be evicted.

**Test.** `test_resend_from_a_visibly_deep_queue_of_a_relay_fails_in_any_order` in `tests/cluster/frontend/test_open_connections.py` failed before the fix.

## No fix exists for the rest

A client may send no faster than the daemon answers, while its relay holds the replies. The daemon then gets the bytes of a client with one request outstanding, whose successor
may repeat any of its writes with no fault. Above 16,384, a deep queue equals a shallower one in the same way.
[The earlier entry](resend-from-behind-a-buffering-relay-replaced-newer-data.md) shows that neither a wait nor more records serve.
`test_resend_from_a_deep_queue_replaces_no_later_write` and `KnownIssueOfRelayedQueue` are the expected failures.
