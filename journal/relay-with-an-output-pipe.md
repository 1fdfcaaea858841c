# A relay with an output pipe was taken for the client

**Found by** a tester, which is a model.

**Symptom.** On a shared export, a resend replaced another node's write. It came through a relay with one process for each direction.

**Cause.** The daemon inspected only the process that had connected. That one had nothing but an output pipe, like `program | tee`, so its exit confirmed its writes.

**Fix.** Such a process cannot receive requests, so another one must send them on the same socket. The daemon now searches the process's session (as in `getsid`) for
those that share one of its sockets, and inspects them as one process. A pipe between them is thus no channel, and `tee` is not among them.
Only a program without libnbd that would count as a direct client is searched, once for each connection and outside the event loop.

| Rejected | Reason |
|---|---|
| Count the output pipe | `program \| tee` would get `EIO` with no fault. |
| Search without a time limit, or all sessions | With 450,000 descriptors, the search exceeded the 2 s after which any peer counts as a possible proxy. It now ends after 500 ms, and starts with the closest process ids. |

**Cost.** The first request of such a program waits for the search. Connection and first read took 7 ms in a session of its own, and 81 ms beside 10,000 descriptors, on a loaded machine.
If a process that shares its socket has an unrelated channel, the program must send `NBD_CMD_DISC` to a shared export, as if it had that channel itself.

**Not fixed.** The other process is missed if it is in another session, or has exited before the search. A relay whose input is a terminal, a file, shared memory or a pipe whose write end it also holds still
[looks like a client](nbd-server-taken-for-client.md#why-no-rule-serves). On an exclusive export, this relay's read of a reply still confirms it.

**Test.** `test_resend_through_a_relay_with_an_output_pipe_replaces_no_write` in `tests/cluster/test_forking_relay.py`. The same file has plain clients with an output pipe,
and a relay in two sessions as an expected failure.
