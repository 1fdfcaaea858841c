# An NBD server in front of an export was taken for the client

**Found by** a tester, which is a model.

**Symptom.** A resend through a restarted `qemu-nbd` or `qemu-storage-daemon`, or through nbdkit, replaced a newer write.

**Cause.** [The identification of peers](resend-evidence.md) took every `qemu-*` program and every user of libnbd for the final client. The first was a
regression. nbdkit also sends `NBD_CMD_DISC` when it has lost its client.

**Fix.** The exit of a server and its read of a reply confirm nothing. A planned restart no longer restores an earlier release's trust in a proxy.

A read on the session of a write had also been taken to show that the reader has that write's reply. With `shared=true`, nbdkit has one session for all clients.
Such a read now counts as one by another client, unless nbdkit ends the session with `NBD_CMD_DISC`.
Another tester showed two regressions of the first version. A planned restart lost that distinction, which the session now saves. And `nbdkit --run` often exits without
`NBD_CMD_DISC`, so the rule now applies only with `shared=` on the command line.

**Test.** `test_kill_of_an_nbd_server_confirms_nothing` and its neighbours in `tests/cluster/test_resend_evidence.py`, and `test_resends_through_nbdkit.py`.

**Cost.** After a server is killed, a repeat of its last writes can fail.

**Not fixed.** A server that keeps its connection, or ends it properly, still hides the loss of its client. Two attempts passed their tests and were undone:

| Attempt | What a tester then found |
|---|---|
| Ignore the `NBD_CMD_DISC` of a server, and rename the next export | Successive `qemu-img` runs got `EIO`, and so did a libnbd program with an unrelated listener. A read-only run cost the export its name. |
| List the sockets of `qemu-nbd` before each write, and abandon its last 512 requests when one has gone | The same errors for TCP clients, and for a live writer when a reader left. Five times the CPU per write. It missed a half-open client and a crash of the daemon. |

## Why no rule serves

A server forwards a write of A and receives the reply. Another client reads A and writes B. The server then forwards A again.

1. No fault: the first client had its reply and left. The second A is a new write, as when an image is restored, and must be applied.
2. The link behind the server dropped the reply. The second A is a resend, and applying it shows A, B, A.

NBD has no client identity, and the server uses its own cookies, so the daemon receives the same bytes at the same times. A remote client has no process to inspect,
and the server's sockets are equal too if the reply was lost after its TCP acknowledgement. So there is nothing more to record, and a wait adds nothing, because the client
waits for its reply in both. An error is right in the second history, and fails plain use in the first. The same holds for a proxy such as `socat`, whose client ends
without `NBD_CMD_DISC` in both. Each peer therefore has one of the two defects: wrong data behind QEMU's servers and unrecognized proxies, and the error behind nbdkit
and recognized ones.

nbdkit stays distrusted, because that error is the lesser bug: `test_successive_clients_of_nbdkit_can_restore_earlier_data` is an expected failure.
`test_resend_through_an_nbd_server_does_not_replace_a_newer_write` is an expected failure.
