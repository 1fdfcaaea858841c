# After `drive remove`, a power loss needed an operator

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** All targets returned with all their drives, and every group waited for `cluster confirm-drives`.
- **Cause:** A target with fewer drives starts fewer shards. Nothing registered at the old ports of the replicas, so E6 took
  all of them for possible clones.
- **Fix:** Each assignment stores the address of the first shard of its process. Another incarnation at that address shows
  that the process has ended, on all its ports.
- **Test:** `tests/cluster/test_shard_count_change.py`.
- **Cost:** One optional address for each stored replica. It is unknown until the first epoch after an upgrade or a metadata
  recovery.
