# A salvage returned old data after the last activation was rolled back

- **Found by:** The simulator, in seed 10700061293 (`--destroy-data`) at 0fde1719. It also fails at b494ea7d. It was not run on real processes.
- **Symptom:** After a forced metadata recovery and a salvage, a read returned a block from before five acknowledged writes and discards.
- **Cause:** Those requests missed one `syncing` replica in epoch 3, and were acknowledged in epoch 4 without it. The `in_sync` member of epoch 4 was destroyed.
  The other member lost its last commit in an undetected rollback; by the trace's order, that commit was the activation. The nodes were fenced, and the
  metadata was lost. The recovery therefore had no evidence that epoch 4 had served (M5). The operator then removed the restored drive, which still had the
  requests, and the remaining replica proved its old block (R5). The recovered record was inferred, not printed.
- **Fix:** A salvage asks only reachable drives for a proof, so removing the restored one also removed the question. The recovery stores the highest
  reported install. If that is above the record, no reachable drive still shows it, and two drives of the group are rolled back or absent without a proof,
  a requested salvage proves no block. The seed passes.
- **Rejected:** The same rule without a reported install. It would lose the blocks of an intact `syncing` replica whenever the complete one and a former
  one are gone. A restore to before the install therefore stays [undetectable](indistinguishable-restores.md).
- **Cost:** If the absent drive had only rebooted, that salvage marks current blocks as lost. A new leader has no proof for a drive that has not registered with it.
  Seed 21500126086 (`--destroy-data`) shows this cost with a rolled-back drive that the operator replaced.
- **Tests:** `RestoredActivationTest`. `KnownIssueOfUnactivatedInstall` shows the cost, and is expected to fail.
