# Restored members returned old data although a former replica had the write

- **Found by:** The simulator, whose injector then withdrew the case, and a tester, which is a model, on real processes.
- **Symptom:** A write reached one replica, which crashed. Its resend was acknowledged by the two new members. Both were restored from
  images without a witness, and reads returned the old block although the former replica had returned.
- **Cause:** The merge read only the members. Their drives equal those of a power loss before the resend.
- **Fix:** A merge in which no member has a proof also reads the reachable former replicas, and takes the unsettled versions that R11
  allows. That is right in both histories, so a power loss still needs no operator.
- **Rejected:** Listing those blocks as torn. Hosts that lose power a moment apart leave the same state, and would then need an operator.
- **Not covered:** A former replica that returns after the merge has begun, and a write that a fence or detach has followed. They remain
  part of the case in which every copy is restored and no witness survives. The injector cannot know in advance whether the former
  replica will be present, so it still withdraws the case. It does check the new merges for revived writes.
- **A failed attempt:** The manager stored the former replicas that had missed their deletion, and a merge without a proof waited while one
  was absent and no fence had followed. The expected failure's group then waited instead of serving. But a group with no restored drive
  has the same state: after the loss of a target, a power loss of its members needs `confirm-drives`. The simulator rejected that wait as
  unexplained in 1 of 3,000 seeds. The wait also protects only the writes that were in flight when that replica left, and only until a fence.
  It was removed, so this is the same [choice](indistinguishable-restores.md) as for restored members in general.
- **Tests:** `test_write_that_only_a_former_replica_has_kept_is_not_replaced_by_old_data` and
  `UnfencedWriteTest.MergeTakesItFromAFormerReplicaOnlyBeforeAFence`.
- **Cost:** Such a merge also scans the metadata of each former replica. One optional field.
