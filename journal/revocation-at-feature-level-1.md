# A revocation ignored silent shards at feature level 1

**Found by** a tester, which is a model, on real processes with targets of release 1.0.0. One shard of each mirror was cut from the manager.
`credential revoke` succeeded, while the revoked node kept writing.

**Cause.** The check of each group's replicas needed votes, so level 1 skipped it. The targets were not down, because their other shards answered.

**Fix.** Level 1 runs that check too. A replica counts as a recipient if its own shard is still heard 1 s after the revocation.

**Test.** `FeatureLevel1RevocationTest`.

**Cost.** Such a revocation takes 10 s, and then fails.
