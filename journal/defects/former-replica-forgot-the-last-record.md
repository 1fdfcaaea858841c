# A former replica forgot the record of an epoch with one replica

**Found by** the simulator; see [the first analysis](recovery.md#a-salvage-lost-a-group-because-its-former-replica-had-forgotten-the-last-record).

**Symptom.** After a restart, a former replica reported an older record than it had received. If the one member of the later epoch and the metadata were destroyed, nothing
showed that the epoch had acknowledged no write.

**Cause.** It kept later records only in memory. An attempt to store all of them cost a commit for each epoch on slow or full drives, and could delay a deletion.

**Fix.** It stores only the record of an epoch with one replica, which is rare and the only one that helps. That commit holds no lock. A replica that never
receives the record still lacks it.

**Test.** `FormerRecordTest.FormerReplicaReportsTheLastRecordAfterARestart`, which was an expected failure.
