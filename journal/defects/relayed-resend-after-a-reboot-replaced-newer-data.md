# A relayed resend after a reboot replaced newer data

**Found by** a tester, which is a model.

**Symptom.** A remote QEMU behind socat had lost a reply, and another client read and overwrote the block. The daemon's machine lost power and booted. The export resumed,
and the resend succeeded.

**Cause.** The write records are never synced. The daemon failed an export after a reboot only if it had an NVMe address other than loopback, but any client behind a relay
outlives the reboot too.

**Fix.** Before a possible relay's first write, the daemon saves that the export has one. Such an export fails after a reboot if it is writable, and the reboot lifts no
restriction that it has left. The state of an earlier release counts as having had a relay.

The default state directory is in `/run`, which the reboot empties. So the daemon also keeps, in a persistent directory, the restrictions that a power loss would leave for
its relayed exports. It reads that file only after a change of the boot id, so that it is no hidden state for someone who deletes the state directory.

**Rejected.** Moving the whole state to a disk: the mapped write records would be written back continuously. A record in the manager would also serve a diskless node, but needs
an entry for each node and volume, which a detach with an interrupted client must set too.

A machine without a writable persistent directory got [that record](lost-state-directory-let-an-old-client-write.md) later.

**Cost.** Two synced saves for each export with a relay. After a power loss, that export needs a new attach, and gets a new name. The name stays restricted through reboots
until `--forget-nbd-clients`.

**Tests.** `tests/cluster/frontend/test_resend_after_reboot.py`. The tester's test of a state in `/run` now also changes the boot id, as a reboot does.
