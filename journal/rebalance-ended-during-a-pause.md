# A rebalance reported success with the new target empty

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The new target paused for 2 s, and `cluster rebalance` printed "the replicas are balanced".
- **Cause:** The rebalance ended in the first round without a move, also if its destination was only briefly unusable.
- **Fix:** It waits up to 60 s while fewer drives are usable than earlier in its run. The command fails if a drive that was
  up at its start is not up at its end.
- **Test:** `ReplicaDistributionTest.RebalanceContinuesAfterARestartOfItsDestination`. A first test on real processes passed
  without the fix, because empty groups moved before the pause.
- **Cost:** A rebalance during which a drive dies or is drained ends up to 60 s later.
