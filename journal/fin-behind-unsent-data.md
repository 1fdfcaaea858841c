# Writes of a closed NVMe queue replaced later ones

**Found by** a tester, which is a model.

**Symptom.** A host closed an IO queue with more data than the paused daemon's receive window. Another node wrote the same blocks, and the old writes then
replaced some.

**Cause.** The FIN waited behind the unsent data, so [the poll of the socket](write-of-closed-connection.md) showed an open connection.

**Fix.** For a peer on the same machine, the check first reads the state of the peer's socket with sock_diag(7). The socket of any other gets a receive buffer
that holds its whole queue, so the window never closes and the FIN arrives while the daemon is paused.

**Test.** The two tests of closed queues in `tests/cluster/test_closed_connections.py`.

**Cost.** Four more system calls for each write chunk of a local NVMe host, except on the only queue of an exclusive export. Up to 129 MiB of unread data in the
kernel for each remote queue. That buffer needs `CAP_NET_ADMIN`.

**Not fixed.** The network or a proxy can still delay the FIN, and until it arrives the packets are those of a host that waits for its completions. Only a
round trip after the write has its version could tell them apart. NVMe/TCP has none: an R2T precedes the data, and Write Zeroes has no R2T. Sending the
first byte of a completion and awaiting its TCP acknowledgement would add a delayed ACK, about 40 ms, to each write; it was not built. That case is an expected failure.
