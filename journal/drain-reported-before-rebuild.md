# A drain was reported before the data had its copies

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** `target drain` printed "is drained" with 0 to 10% copied if the target paused, restarted or was in a planned
  stop. `target remove` then accepted, and the loss of the mirror lost most blocks.
- **Cause:** "Drained" meant that no epoch names the drive, which a failover also achieves. Drain, remove and format each
  had a test of their own, and none counted a former replica.
- **Fix:** One rule in the manager, `list_dependent_groups`. The status has its count for each drive, and all three commands
  use it. A drain that has no target to rebuild on is refused.
- **Rejected:** "Needed while it has an assignment." One dead drive with an unreadable block keeps all former assignments of
  its group, so the drain of a healthy drive would never end.
- **Test:** `tests/cluster/test_needed_drives.py::test_drain_of_a_former_replica_waits_for_the_rebuild`.
- **Cost:** A dead target can be removed only after the rebuild, or with `--assume-lost`. Two older tests removed or
  formatted a former replica of a degraded group, and now expect the refusal first.
