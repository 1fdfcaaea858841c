# A manager with lost metadata and no target answers like a new cluster

**Found by** a tester, which is a model.

**Symptom.** While no target or node is connected, the status is `ok`, volumes "do not exist", and `recover-metadata` says that the
metadata is current. Creations, stops, revocations and node fences are refused. The first target ends this state, and no data is lost.

**Cause.** Empty metadata has no voter to wait for, and the manager keeps no other state that distinguishes it from a new cluster.

**Not fixed.** A refusal would also change the answers of every new cluster before its first target starts.

**Test.** The expected failure `test_lost_metadata_without_targets_is_not_reported_as_an_empty_cluster`
