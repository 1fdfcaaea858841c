# `cluster restart` reported a restart that had not happened

A tester, a model, gave an `--exec` command that succeeded without restarting a manager of release 1.0.0. The command reported that
every process had restarted.

**Cause.** That release reports no process id, and any answer then counted as a new process. So did any id, if the manager had not yet
answered before the restart.

**Fix.** Without an id, the command holds a connection to the old process, and requires its end. The event loop runs during `--exec`,
because a manager closes a connection after 15 s without a ping. A reset of that connection by the network still looks like an exit.

**Rejected.** Requiring a nonzero id afterwards would fail a restart that keeps release 1.0.0.

**Cost.** One more connection.

**Test.** `test_rolling_restart_notices_whether_a_manager_without_a_process_id_restarts`.
