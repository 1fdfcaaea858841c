# `daemon restart` waited for a daemon that had exited

**Found by** a tester (a model). The daemon got SIGTERM during the restart's check of the managers, and the command did not return.

**Cause.** The daemon approved the restart and then stopped. The command polled the control socket for 120 s.

**Fix.** The command watches the daemon's process, which a restart keeps, and fails when it exits. That also covers a new program that
exits at its start. A command outside the daemon's PID namespace still waits for the timeout.

**Test.** `test_restart_reports_a_daemon_that_stops_during_the_check`. **Cost.** None.
