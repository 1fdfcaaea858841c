# An old NBD client reached a new export after the loss of the daemon's state and the metadata

**Found by** a tester, which is a model. It was what remained of [the manager's record](lost-state-directory-let-an-old-client-write.md).

**Symptom.** A daemon crashed with a client connected. The metadata was lost and recovered, and the daemon started without its files. The new export got the old name.

**Cause.** The daemon read "no record" as "no earlier client", although a recovery loses all records.

**Fix.** The manager's reply names its last recovery. From then on, a daemon stores a record with that id even if it has no restriction. A new state that finds no such
record has *unknown clients*. Its exports get a second, unique name, which it prints. The volume's name and the empty name admit only a direct client whose process started
after the daemon. That fact is stored as a restriction of the name `*`, so it outlasts restarts, reboots and further losses of the state, and `--forget-nbd-clients` ends it.

| Rejected | Why |
|---|---|
| Rename every export | A new socket looks the same, so each fixed URI would fail in a cluster that has once been recovered. |
| Keep all restrictions in the persistent file, and read it within one boot | A review by a model proposed it as a first step. It does not help when that directory is lost too, as in the test. It adds an `fsync` on the IO thread to each attach, and cannot tell a running neighbor with the same socket path from a predecessor. The fix covers its cases. |
| Keep the records on the targets | It is new evidence in a metadata recovery, only to save one flag after three faults. |

**Cost.** After a recovery, possible relays, `nbd-client` and older processes need the printed name at each new socket, until one start with the flag. That includes a
libnbd program that could start to listen later. Each socket path keeps a record, up to the limit of 1,024 for a node name. The harness passes the flag to `serve` on a new
socket after a recovery, because the test process is older than the daemon.

**What remains.** A manager of release 1.3.0 names no recovery. Two containers with the same node name and socket path share their records, so the record that one has
left after the recovery also vouches for the other.

**Tests.** `test_restriction_outlasts_the_state_and_the_metadata` was the expected failure. It now also connects by each name, and three more tests in
`tests/cluster/frontend/test_lost_daemon_state.py` cover another loss, a reboot, and a daemon that keeps its state.
