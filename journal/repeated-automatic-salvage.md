# A repeated automatic salvage waited for an operator with intact data

- **Found by:** The simulator, with seeds 2216018308 and 2209018596 (`--destroy-data`) at 226b61c.
- **Symptom:** The former `in_sync` replica had returned to the salvage. The evicted replica held a higher, unacknowledged
  version of one block, and the salvage could prove neither.
- **Cause:** A successor that one salvage epoch had omitted returned without its `continuous_since_epoch`. And any higher
  unsettled version made a block unprovable, even beside a source that had every acknowledged write.
- **Fix:** The stored interval of the successor restores its proof. A source that was complete until the salvage disproves
  the higher version, which the rejoin then drops (E5). That replica could already complete the salvage alone with the same
  result.
- **Test:** `AutomaticSalvageTest.OmittedSuccessorRejoinsWithItsProof` and
  `RecoveryTest.ReturnedInSyncReplicaDisprovesAWriteOfTheEvictedOne`. They were written from the traces in
  [failing-seeds.md](failing-seeds.md); the seeds were not replayed.
- **Cost:** None. The group still waits if the mirror is lost before the handover, or if it stays absent and a write reached
  only the evicted replica.
