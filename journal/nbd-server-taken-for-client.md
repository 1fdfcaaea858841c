# An NBD server in front of an export was taken for the client

**Found by** a tester, which is a model.

**Symptom.** A resend through a restarted `qemu-nbd` or `qemu-storage-daemon`, or through nbdkit, replaced a newer write.

**Cause.** [The identification of peers](resend-evidence.md) took every `qemu-*` program and every user of libnbd for the final client. The first was a
regression. nbdkit also sends `NBD_CMD_DISC` when it has lost its client.

**Fix.** The exit of a server, its read of a reply and its disconnect confirm nothing. A planned restart no longer restores an earlier release's trust in a proxy.

That left two cases, the second found by another tester: a running `qemu-nbd`, and one that exits normally. Ignoring its disconnect was not enough, because its
last flush reuses the cookie of the write. Its cookies now confirm a record only against a crash of the daemon. Before each write the daemon lists the server's
sockets, and if one has gone, the writes among the last 512 requests count as those of a lost connection.

That alone would fail `qemu-io` runs that follow each other through one server. So the daemon also looks for the process behind the server's Unix socket, and
ends the records with it.

**Test.** `test_resend_through_a_qemu_server_does_not_replace_a_newer_write` and its neighbours in `tests/cluster/test_resend_evidence.py`.

**Cost.** A repeat of the last 512 writes of a connection through nbdkit can fail, and so can one of a remote or unknown client of `qemu-nbd`. Each write through
a QEMU server takes one `statx` for each of its descriptors.

**Not fixed.** Other clients of the server can send any number of requests before the resend, and the daemon cannot tell whose a request is. Only a record of
every write would cover that. Other servers that keep their connection are not watched. `test_resend_through_a_busy_qemu_server_does_not_replace_a_newer_write`
is an expected failure.
