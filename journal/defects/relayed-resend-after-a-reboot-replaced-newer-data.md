# A relayed resend after a reboot replaced newer data

**Found by** a tester, which is a model.

**Symptom.** A remote QEMU behind socat had lost a reply, and another client read and overwrote the block. The daemon's machine lost power and booted. The export resumed,
and the resend succeeded.

**Cause.** The write records are never synced. The daemon failed an export after a reboot only if it had an NVMe address other than loopback, but any client behind a relay
outlives the reboot too.

**Fix.** Before a possible relay's first write, the daemon saves that the export has one. Such an export fails after a reboot if it is writable, and the reboot lifts no
restriction that it has left. The state of an earlier release counts as having had a relay.

**Not fixed.** A state directory in `/run`, which is the default. The reboot removes it, and the next attach gets the old name. Only the manager or another directory could keep
the restrictions. A second directory would be hidden state that outlasts the removal of the first. The manager would need a record for each node and volume, which a detach
with an interrupted client must also set.

**Cost.** One synced save for each export with a relay. After a power loss, that export needs a new attach, and gets a new name.

**Test.** `tests/cluster/frontend/test_reboot.py`.
