# Mirrors that restarted while their link was down merged for ever

**Found by** a tester, which is a model, on real processes.

**Symptom.** Both had a witness, and three targets were free. The group was still merging after 90 s, with the health `degraded`.

**Cause.** Only a serving group dropped one end of a failed link. Each plan repeated the same merge.

**Fix.** A replica with a witness and an intact map serves without the merge sources that it cannot reach, as it does without absent ones. Replicas
without a witness need each other, and their group is reported as `unavailable` until the link returns.

**Cost.** The other end is rebuilt elsewhere.

**Test.** `DisconnectedMergeTest`.
