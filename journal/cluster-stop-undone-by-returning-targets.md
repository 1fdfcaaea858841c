# Targets that returned from a partition undid a cluster stop

**Found by** a tester, which is a model, on real processes. The stop sealed one replica of each group and succeeded. The other targets then
returned, the groups failed over, and writes succeeded.

**Cause.** The stop was a flag of each connected session.

**Fix.** The metadata stores the incarnation of each drive at the stop. A shard that registers with it is sealed. That misses a target
that has restarted behind the partition, so the stop also fails while most targets are unsealed.

**Test.** `PreparedStopTest.ClusterStopSealsTheTargetsThatReturnFromAPartition`.

**Cost.** One record per drive for each stop. A stop that has failed seals the returning targets too.
