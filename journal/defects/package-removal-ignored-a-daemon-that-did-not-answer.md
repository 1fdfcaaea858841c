# The package's removal was accepted whenever the daemon did not answer

**Found by** a tester, which is a model.

**Symptom.** After a crash of the daemon, or with `TWINBLOCK_STATE_DIRECTORY` in `/etc/default/twinblock-node`, `prerm` stopped the daemon under a mounted
file system. Without a manager, an unsynced file was lost.

**Cause.** `prerm` discarded the exit status of `twinblock daemon status`, and took the empty output for no volumes.

**Fix.** It reads the state directory from that file. If the status fails, it refuses unless the unit is stopped and no daemon has left a control socket.

**Cost.** A daemon that cannot start must be stopped before the removal. The message gives the steps.

**Test.** `test_removal_is_refused_if_the_daemon_does_not_answer` in `tests/guest/test_stop_during_restart.py`, which was an expected failure.
