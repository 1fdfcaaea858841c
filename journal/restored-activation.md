# A salvage returned old data after the last activation was rolled back

- **Found by:** The simulator, in seed 10700061293 (`--destroy-data`) at 0fde1719. It also fails at b494ea7d. It was not run on real processes.
- **Symptom:** After a forced metadata recovery and a salvage, a read returned a block from before five acknowledged writes and discards.
- **Cause:** Those requests missed one `syncing` replica in epoch 3, and were acknowledged in epoch 4 without it. The `in_sync` member of epoch 4 was destroyed.
  The other member lost its last commit in an undetected rollback; by the trace's order, that commit was the activation. The nodes were fenced, and the
  metadata was lost. The recovery therefore had no evidence that epoch 4 had served (M5). The operator then removed the restored drive, which still had the
  requests, and the remaining replica proved its old block (R5). The recovered record was inferred, not printed.
- **Fix:** None was tried. A salvage could distrust the record once it gives up a drive that M5 had counted, which would mark intact blocks as lost in other cases.
- **Test:** `KnownIssueOfRestoredActivation` is expected to fail. Without the rollback, its replica proves no block.
