# A manager crash during the bootstrap left the cluster unavailable

**Found by** a tester, which is a model, on real processes. A kill at a random time of `cluster bootstrap` hit it in 1 of 8 runs.

**Symptom.** The resent command timed out, and a repetition said that the cluster exists already. The status asked for targets that were up. Only `cluster confirm-metadata` helped.

**Cause.** The leader had committed the voters, but not sent them a revision. The next leader counted no blank target as proof of its metadata, and sends no revision without that proof.

**Fix.** While the metadata has never had a volume, a target with all its recorded drives counts like a rebooted one, also without a revision. So the leader needs all targets or `cluster confirm-drives`,
and skips ids. Drives that were restored to before the bootstrap look the same, as those of any restore of all listed targets do.

**Rejected.** The tester proposed a stored flag that permits a second bootstrap. That needs a new field and a further commit, and the cluster would still wait for a command.

**Cost.** After such a crash, the first volume has an id above 2^28. If a voter also loses a drive before its first revision, the cluster can still need a confirmation.

**Test.** `InterruptedBootstrapTest`, of which two tests failed without the fix, and the tester's script.
