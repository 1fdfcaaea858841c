# The write of a closed connection replaced a later one

**Found by** a tester, which is a model.

**Symptom.** A client sent A and closed its socket. Another connection or node then wrote B. B was acknowledged, and reads returned A.

**Cause.** The daemon started all buffered requests of a socket, and saw its end one loop later.

**Fix.** The client library asks a `WriteGuard` before each transmission of a write, after the write has its version and grant count. The front end then polls
the socket. If it is open, every write that begins after the close orders later. NBD stops at a hang-up only, because libnbd half-closes after `NBD_CMD_DISC`.

A check at the read of the request was rejected: the other node can write between it and the token. So were the cached poll events, which a pause outdates.

**Test.** `tests/cluster/test_closed_connections.py`. The simulator missed it, because a failed request ended only once the daemon had closed its
connection. It now ends with the close of a Unix socket, and `--disable-rule f4_open_connection --faults paused_disconnect` fails within 40 seeds.

**Cost.** One `poll` for each chunk of an NBD or NVMe write, except on the only session of an exclusive export. A TCP close that is still in the network cannot
be seen.
