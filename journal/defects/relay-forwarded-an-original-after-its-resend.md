# A relay forwarded an original after its resend and a later write

**Found by** a review by a model, from reading.

**Symptom.** A client reconnected through a relay, resent A and wrote B. The relay then forwarded the original A on the old connection, and it replaced B.

**Cause.** Only the other order was checked: a write on the newer connection against the records of the older one.

**Fix.** Each of the first 512 writes of a relayed connection that repeats no record is noted on the older relayed connections. An equal write there succeeds only if the range has its data. Each note applies once.

**What remains.** A connection keeps its last 4,096 notes. A resend that Linux has merged with another request, or that follows 512 other writes, is not recognized.

**Cost.** With no fault, of two relayed clients the earlier one gets `EIO` once if it repeats one of the later one's first 512 writes after an overwrite. That history has the same bytes. `test_zeroing_succeeds_after_that_of_an_exited_client_of_nbdkit` is its expected failure.

**Test.** `test_original_that_a_relay_forwards_after_its_resend_replaces_no_later_write` in `tests/cluster/frontend/test_open_connections.py` failed before the fix.

## The fix is undone

It failed valid discards of a program with several connections and no fault, which the independent `failover` scenario showed. The bug is open, and its two tests are expected failures.

## The second fix waits

A client closes its connection before it resends, so a relay forwards that close just after the late original. The notes are back, but a write that matches one now waits for 1 s.
It fails if the connection closes, and otherwise runs as a new write. A connection that outlasts the wait gets no more notes from the connections that were open then.

**Cost.** With no fault, an earlier relayed connection waits 1 s once for each later one whose first 512 writes it repeats. No write fails.

**Tests.** `test_original_that_a_relay_forwards_just_before_its_close_replaces_no_later_write` in `tests/cluster/frontend/test_relayed_write_order.py` failed before it.
`LateOriginalTest` has the duration of the wait, and the valid writes. With a paused child of `socat` as the relay, the original replaced B in 8 of 8 trials before, and in 0 of 8 after.

## No fix exists if the relay hides the close

Connection 2 writes A and B, and the earlier connection 1 then writes A and stays open. With no fault these are two clients, and A must succeed. Otherwise it is the original,
and must not replace B. The bytes are the same.

- **An error** was the first fix. Limiting it to data writes would still fail zeros, and a repeated pattern.
- **A longer wait** has no end in the first history, whose client waits for the reply. NBD has no message that a client must answer.
- **Answering first,** and applying A only once connection 1 shows life, leaves a read on connection 2 without an answer: a live client may stay idle.
- **A record** holds only the bytes. Cookies name no client: each libnbd program starts with the same one.

The same holds for an original that matches no note, because its client has merged or delayed the resend: it equals an abandoned write that was never resent, or a second client's.
`KnownIssueOfLateOriginals` is the expected failure, and `test_zeroing_succeeds_after_that_of_an_exited_client_of_nbdkit` the other history.
