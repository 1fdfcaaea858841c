# A peer that ended during a planned restart lost its identity

**Found by** a tester, which is a model, on real processes.

**Symptom.** `socat` was killed during the restart, with a write of its client in it. After a detach and another node's write, the next export had the same name,
and the old write replaced the newer one. A direct client that exited then left records, which failed equal writes until a detach.

**Cause.** The next process identified each peer anew, and found only that it had exited.

**Fix.** The saved session already tells whether the peer may be a proxy. If such a peer cannot be identified again, the loss of its connection counts as an interruption.
The records of an exited direct client now go before its session is restored, because an export [yields before its save](restart-with-hundreds-of-exports.md).

**Test.** `test_client_of_a_proxy_that_ends_during_a_restart_reaches_no_later_writable_export` and `test_write_of_a_program_that_exits_during_a_restart_can_be_repeated`.

**Cost.** A client that was never identified, and ends without `NBD_CMD_DISC` after a restart, gives the next export a new name.
A restart no longer hides [the defect of forked clients](exit-of-a-parent-confirmed-its-child.md).

**A lead**, from reading: a relay that loses one of its two processes can count as a direct client. [Another lead](nbdkit-that-exited-during-a-restart.md) was a bug.

**Still open**, with no test. A direct client that exits during its identification, just after the restart, still leaves the false `EIO`. The tester's script shows it on real processes.
