# Writes of a closed NVMe queue replaced later ones

**Found by** a tester, which is a model.

**Symptom.** A host closed an IO queue with more data than the paused daemon's receive window. Another node wrote the same blocks, and the old writes then
replaced some.

**Cause.** The FIN waited behind the unsent data, so [the poll of the socket](write-of-closed-connection.md) showed an open connection.

**Fix.** For a peer on the same machine, the check first reads the state of the peer's socket with sock_diag(7). A remote host's close cannot be seen: until the
FIN arrives, the packets are those of a host that waits for its completions. A local socket that is bound to an interface counts as remote.

**Test.** `test_nvme_queue_whose_fin_is_behind_unsent_data_replaces_no_later_write` in `tests/cluster/test_closed_connections.py`. The remote case is an
expected failure.

**Cost.** Four more system calls for each write chunk of a local NVMe host, except on the only queue of an exclusive export.
