# SIGHUP left the manager and node units stopped

**Found by** testers, which are models. systemd counts that signal as a clean exit, and only the target's unit restarted after it.

**Fix.** All three units force a restart.

**Test.** `test_every_daemon_restarts_after_sighup` checks the unit files.

**Cost.** None.
