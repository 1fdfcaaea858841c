# A salvage read only one drive of each target

- **Found by:** The simulator, whose oracle was then given an exemption. A tester, which is a model, repeated it on real
  processes.
- **Symptom:** The replacement was on the second drive of the target that had the former replica. The salvage lost the whole
  volume, although that replica was intact.
- **Cause:** A record could not name two drives of one target, because a shard finds a replica by its group id.
- **Fix:** An operator's salvage epoch may name them. Its reads then carry the index of the replica, and its confirmations
  the UUID of the drive. The exemption is removed.
- **Rejected:** Placing no replacement on the target of a former replica. With two targets, one failed drive would then stop
  all writes.
- **Test:** `tests/cluster/test_salvage_sources.py::test_salvage_reads_both_drives_of_a_target`, with both drives on one
  shard and on two.
- **Cost:** Optional fields, and a second use of a header field. An older target would ignore the index, so it is never
  named in such an epoch.
