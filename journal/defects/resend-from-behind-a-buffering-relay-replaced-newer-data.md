# A resend from behind a relay that had buffered over 512 replies replaced newer data

**Found by** a developer, which is a model, as the remainder of [an earlier fix](resend-from-a-deep-queue-replaced-newer-data.md).

**Symptom.** socat had read the replies to 700 writes when it was killed. The resend of the first write replaced a later write of another client.

**Cause.** A reply counted as received once the peer had read it and 512 later ones were sent. A relay reads ahead of its client, and NBD limits no queue.

**Fix.** The records of a possible relay stay for 16,384 replies. Those before the last 512 apply only within a resend window, which each of their repeats renews, and can be
evicted above 65,536 records. A client that reuses its cookies, as QEMU does, confirms its records and gets none of these.

**Rejected.** Keeping them like the last 512: fio in a container ends without `NBD_CMD_DISC`, so 64 runs would fail the export, and 32 times as many valid repeats would fail
until the next attach. Detecting a deep queue: the daemon sees none if it answers as fast as the client sends.

**What remains:** a queue above 16,384, or one above 512 whose client does not resend first. Compare two histories. In one, a client with one request outstanding writes N
blocks through a relay, has every reply, and exits. In the other, the client sends the same writes at the same times, the relay holds all replies, and dies. The daemon
reads and writes the same bytes in both. A later write that equals the first one is new in the first history and must succeed, because there was no fault. In the second it must fail.

- A wait does not separate them. The second client need not send anything while the daemon withholds a reply, and NBD has no message that a client must answer.
- More records only choose the error for the first history. For every N that needs memory without a bound, and a summary that errs towards the error fails every write in the end.

**Cost.** Up to 3 MiB for each relayed connection. Such a connection that rewrites one block with equal data visits up to 16,384 records for each write.

**Tests.** `test_resend_of_a_write_before_many_replies_that_a_relay_has_read_fails` in `tests/cluster/frontend/test_open_connections.py` failed before the fix.
`RelayedQueueTest` has the limits, and `KnownIssueOfRelayedQueue` is the expected failure.
