# After the loss of a daemon's files, an old NBD client reached the new export

**Found by** a tester, which is a model.

**Symptom.** A daemon crashed with a write of QEMU unanswered, and another node took the volume over. A supervisor deleted the state directory and restarted the daemon. QEMU's
resend replaced the other node's block. A relayed client did the same after the reboot of a machine without a writable persistent directory.

**Cause.** The restrictions of NBD names existed only in the daemon's files.

**Fix.** The manager keeps one opaque record for each node name and socket path: the restrictions that a crash would leave now, the boot id, and the id of the daemon's state.
An attach publishes its NBD export only once that record covers it. A daemon adopts a record whose state id is not its own; after a reboot, only the entries that have had a
possible relay. A clean stop removes the record. If the persistent file cannot be written, the first write of a relay waits for the manager.

**Rejected.** A mark in the volume's record. It ends with the volume, and says nothing to a daemon that serves another volume under the same or the empty name.

**Wrong guess.** That a node name and a socket path identify one daemon. Two containers can share both, and the second would have lost its names with no fault. The manager
now reports if a session that still sends messages holds an attachment of the record. The second daemon then neither adopts nor replaces it.

**What remains.** The record is lost with the metadata, unless its daemon still runs, and repeats it to the next leader ([fixed later](lost-state-and-metadata-let-an-old-client-write.md)). There is none for that second daemon, or below feature level 4. A node name has at most 1,024 records.

**Cost.** One metadata commit for each attach and detach of an NBD export, and one read for each start. Deleting the state directory no longer frees a name: that needs
`--forget-nbd-clients`. Tests that imitated a reboot by deleting it now change the boot id too.

**Tests.** `test_name_of_a_fenced_export_stays_unused_after_the_removal_of_the_state` in `tests/cluster/frontend/test_serve_restart.py` was the expected failure. The tests of
restrictions in `tests/cluster/frontend/test_lost_daemon_state.py` failed before the fix.
