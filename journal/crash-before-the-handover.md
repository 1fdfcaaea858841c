# A group waited if the mirror of an evicted replica crashed before the handover

- **Found by:** The simulator, and a tester, which is a model, on real processes.
- **Symptom:** The group stayed unavailable, although the evicted replica and its successor ran and together had every write.
- **Cause:** The automatic salvage could not prove the evicted replica's unsettled blocks until the successor had copied them.
- **Fix:** By R11 it can keep them if no fence has followed the eviction, so it then starts without the handover. The metadata records the
  eviction, so a new leader does the same. It still waits after such a fence, and if the manager knows that the successor has held the
  group before, because that one may have a damaged map.
- **Tests:** `test_group_serves_from_the_evicted_replica_and_its_successor` and
  `test_group_serves_from_the_evicted_replica_after_a_leader_change`. `test_group_serves_from_the_evicted_replica_after_a_fence` is
  expected to fail, as is `KnownIssueOfThreeCopyHandover` for a successor that has held the group; no fix for them was tried.
- **Cost:** If that salvage cannot prove a block, the returning mirror needs a witness or `cluster confirm-drives`. Seed 9600034408 at b494ea7d
  shows it (`KnownIssueOfSkippedHandover`): the evicted replica had an unsettled version from before a restart of all replicas, which counts as a fence.
  Skipping the handover only after the evicted replica has listed its versions would avoid that. It was rejected, because a truncated or late list
  would then stop groups that now serve.
