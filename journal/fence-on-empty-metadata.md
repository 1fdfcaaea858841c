# A manager without metadata or targets confirmed a fence and a stop

**Found by** a tester (a model), on real processes.

**Symptom.** A manager started on an empty database while it reached a node but no target. `node fence` and `cluster stop` succeeded, the
health was `ok`, and the node kept writing.

**Cause.** Empty metadata has no voters, so it counted as verified. Only `volume create` looked at the unknown attachments of nodes.

**Fix.** While the metadata has never had a volume and a node holds an attachment, the health is `unavailable`, and all commands that depend
on the metadata fail. Both commands also fail while no drive has registered.

**Test.** `tests/unit/manager/empty_metadata_test.cpp`.

**Cost.** `cluster stop` fails on a new cluster without drives.
