# An approved restart ended the daemon

**Found by** a tester (a model), after a change of the host name or the removal of the socket's directory.

**Cause.** The check covered neither the node name nor the listeners.

**Fix.** It compares the name, checks the socket's path, and binds the hosts of `--nvme-tcp` and `--metrics`, which had the same gap.

**Test.** `test_restart_is_refused_if_the_next_process_would_exit`. **Cost.** None.
