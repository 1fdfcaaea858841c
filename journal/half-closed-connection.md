# A half-closed client blocked all new connections

**Found by** a tester, which is a model.

**Symptom.** A client with 128 MiB of reads outstanding shut down its sending side and was paused. No handshake with its export completed.

**Cause.** A handshake waited without a deadline for every connection whose peer had stopped sending.

**Fix.** It waits 1 s for such a connection. That is safe now that each write [checks its own connection](write-of-closed-connection.md).

**Test.** `test_half_closed_client_that_reads_no_reply_does_not_block_new_connections` in `tests/cluster/test_closed_connections.py`.

**Cost.** Beside such a client, each handshake takes 1 s.
