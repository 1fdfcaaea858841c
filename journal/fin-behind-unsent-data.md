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
first byte of a completion and awaiting its TCP acknowledgement would add a delayed ACK, about 40 ms, to each write; it was not built.

Nor would it close the case. A proxy, which the daemon cannot tell from a remote host, acknowledges that byte itself. In one history the host waits for its completion;
in the other it has closed its queue, another node has written, and the proxy has not forwarded the close. All packets at the daemon and the targets are equal, since the
other node's write may also be concurrent in the first. A waiting host sends nothing on that queue, so a wait does not end, and keep-alives use another connection.
Failing every write that another node's has overtaken fails concurrent writes with no fault, and misses a command that the proxy has delayed too.
`test_nvme_write_that_arrives_before_a_delayed_fin_replaces_no_later_write` is the expected failure.
