# A salvage lost a resent write that a rejoining replica had

- **Found by:** The simulator, with the seeds 1204630 and 1303456 (`--destroy-data`). fc7b6f1 then excused it in the oracle.
- **Symptom:** The last complete copy was destroyed just after a write from an earlier epoch had reached a rejoining replica. The salvage
  marked that block as lost.
- **Cause:** Any write replaces a suspect block, so the resend might have hidden a higher, acknowledged version. Nothing recorded which
  versions the rejoin had dropped.
- **Fix:** A rejoin first stores them in the replica's record. At the install of a salvage epoch, each source reports the blocks in which
  it now has a lower version, and only those lose their history. An earlier release erases the list, which then counts as unknown.
- **Not covered:** The list is also unknown beyond 128 ranges, and after a rejoin with a damaged map.
- **Tests:** `RecoveryTest.SalvageKeepsAResendThatARejoiningReplicaHasNotSettled`, and the oracle, which no longer has that exemption.
  `KnownIssueOfRecovery` shows the limit.
- **Cost:** Optional fields, and one more commit in a rejoin with unsettled blocks.
