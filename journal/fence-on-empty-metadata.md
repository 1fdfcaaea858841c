# A manager without metadata or targets confirmed a fence and a stop

**Found by** a tester (a model), on real processes.

**Symptom.** A manager started on an empty database while it reached a node but no target. `node fence` and `cluster stop` succeeded, the
health was `ok`, and the node kept writing.

**Cause.** Empty metadata has no voters, so it counted as verified. Only `volume create` looked at the unknown attachments of nodes.

**Fix.** While the metadata has never had a volume and a node holds an attachment, the health is `unavailable`, and all commands that depend
on the metadata fail. Both commands and `credential revoke` also fail while no drive has registered.

With a blank target and no node, the manager's state equals that of a new cluster. The cluster directory lists the issued credentials, so
the stop and the fence fail if the metadata has never had a volume and lacks one of those targets. The same check for a revocation was
withdrawn, because it failed a valid one during a deployment.

**Tests.** `tests/unit/manager/empty_metadata_test.cpp` and `tests/cluster/test_lost_metadata_guards.py`.

**Cost.** They fail on a new cluster until all its targets have registered.

**Not fixed.** Through the HTTP API or a configuration file, that list is missing. Every reachable process then has the state of a new
cluster, in which the commands are valid, and all earlier records are lost or unreachable.
`test_stop_fails_without_the_list_of_issued_credentials` and `test_revocation_fails_beside_blank_targets` are expected to fail.
