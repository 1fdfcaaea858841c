# An NBD server in front of an export was taken for the client

**Found by** a tester, which is a model.

**Symptom.** A resend through a restarted `qemu-nbd` or `qemu-storage-daemon`, or through nbdkit, replaced a newer write.

**Cause.** [The identification of peers](resend-evidence.md) took every `qemu-*` program and every user of libnbd for the final client. The first was a
regression. nbdkit also sends `NBD_CMD_DISC` when it has lost its client.

**Fix.** The exit of a server and its read of a reply confirm nothing. A planned restart no longer restores an earlier release's trust in a proxy.

**Test.** `test_kill_of_an_nbd_server_confirms_nothing` and its neighbours in `tests/cluster/test_resend_evidence.py`.

**Cost.** After a server is killed, a repeat of its last writes can fail.

**Not fixed.** A server that keeps its connection, or ends it properly, still hides the loss of its client. Two attempts passed their tests and were undone:

| Attempt | What a tester then found |
|---|---|
| Ignore the `NBD_CMD_DISC` of a server, and rename the next export | Successive `qemu-img` runs got `EIO`, and so did a libnbd program with an unrelated listener. A read-only run cost the export its name. |
| List the sockets of `qemu-nbd` before each write, and abandon its last 512 requests when one has gone | The same errors for TCP clients, and for a live writer when a reader left. Five times the CPU per write. It missed a half-open client and a crash of the daemon. |

The daemon receives the same bytes whether the server's client has its reply or not, so any refusal also hits use with no fault.
nbdkit stays distrusted, because that error is the lesser bug: `test_successive_clients_of_nbdkit_can_restore_earlier_data` is an expected failure.
`test_resend_through_an_nbd_server_does_not_replace_a_newer_write` is an expected failure.
