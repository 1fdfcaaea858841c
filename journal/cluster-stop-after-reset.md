# `cluster stop` succeeded while targets served IO

**Found by** a tester, which is a model: after a firewall had reset the manager's connections to both mirrors, and with targets of release 1.0.0.

**Cause.** A closed connection counted as the exit of the process, and a target that cannot seal counted as stopped.

**Fix.** Only a seal, a failed drive or a restart shows that a replica has stopped serving.

**Tests.** `test_cluster_stop_takes_no_closed_connection_for_an_exit` and `test_cluster_stop_fails_beside_targets_that_cannot_seal`.

**Cost.** The command also exits with 1 if all targets of a group have crashed. It still seals the other drives.
