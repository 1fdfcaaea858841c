# The second daemon with one node name and socket path had no record

**Found by** a developer, which is a model, as a remainder of [the manager's record of NBD names](lost-state-directory-let-an-old-client-write.md).

**Symptom.** Two containers had the same node name and socket path. One was killed and recreated without its files. Its new export had the old name, so an old client's write could reach it.

**Cause.** The manager kept one record for both, and a daemon ignored a record whose writer was running.

**Fix.** Each daemon state has its own record. A daemon reads all of its name and path, adopts those without a running writer, and removes them with its next store. It may be
the wrong successor, so it marks what it has adopted, and later daemons take those entries from it while it runs. A record of another boot stays if entries of it were skipped,
because it may be that of another host.

**What remains.** The metadata is lost while the daemon is down, and the daemon loses its files too. That equals a first start on a recovered cluster. Only a record on the
targets could tell them apart, and it was not built. Renaming every export after a recovery would break each `serve` without a state directory, for ever.
`test_restriction_outlasts_the_state_and_the_metadata` is the expected failure.

**Cost.** The reply to a node record's read has another form; release 1.3.0 is the first with it. A crash with a loss of files now restricts the name in all such containers.
Each power loss with a local NBD client leaves a small record, up to the limit of 1,024.

**Test.** `test_restriction_outlasts_the_state_beside_a_daemon_with_the_same_name_and_path` in `tests/cluster/frontend/test_lost_daemon_state.py`.
