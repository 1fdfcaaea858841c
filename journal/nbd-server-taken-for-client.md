# An NBD server in front of an export was taken for the client

**Found by** a tester, which is a model.

**Symptom.** A resend through a restarted `qemu-nbd` or `qemu-storage-daemon`, or through nbdkit, replaced a newer write.

**Cause.** [The identification of peers](resend-evidence.md) took every `qemu-*` program and every user of libnbd for the final client. The first was a
regression. nbdkit also sends `NBD_CMD_DISC` when it has lost its client.

**Fix.** Only the exit of `qemu-io` or `qemu-img` counts, because they cannot serve clients. nbdkit and any libnbd program with a listening socket are servers:
neither their read of a reply nor their disconnect confirms it. A planned restart also no longer restores an earlier release's trust in a proxy.

**Test.** `test_end_of_an_nbd_server_confirms_nothing` and its neighbours in `tests/cluster/test_resend_evidence.py`.

**Cost.** An emulator can start an NBD server at any time, so its exit no longer counts, and a repeat of its last writes can fail again. So can a repeat of the
last 512 writes of a connection through nbdkit. A server that keeps its connection while its client reconnects still hides the resend: the daemon sees what a
direct client would send for a new write. The emulator and that server each have an expected failure.
