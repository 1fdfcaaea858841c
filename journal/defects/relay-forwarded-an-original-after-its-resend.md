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
