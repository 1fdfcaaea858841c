# A stop during a restart or a start skipped the flush of a mounted volume

**Found by** a tester, which is a model, in a guest with ext4 and an unsynced file.

**Symptom.** The file was lost on a healthy cluster, in two cases:

- SIGTERM arrived during a planned restart, with the file system on a `qemu-nbd --connect` device.
- SIGTERM arrived during the start after a crash, with the file system on `nvme-tcp`. The daemon gave the flush up after 15 s.

**Cause.** The signal cancels the start, and the stop assumed a completed one. It flushed other programs' NBD devices only if an export had an open connection,
but the connections were still held. And the NVMe listener had not opened, so the host could not reconnect.

**Fix.** An NBD export that is resuming, or has lost a client, counts as having one. The stop opens the listeners that the start has not. An export that resumes
during the flush restarts the 15 s, and its writes count as progress, which they did not.

**Cost.** After a crash or a lost NBD client, a stop also flushes the machine's NBD devices of other servers.

**Tests.** The two `test_stop_during_*` tests in `tests/guest/test_stop_during_restart.py`, which were expected failures.
