# A salvage after an interrupted map repair omitted a source's history

- **Found by:** The simulator, with a stricter oracle.
- **Symptom:** A `syncing` replica lost power and rejoined. The complete one began a map repair, and was erased. The status advised a
  salvage, which lost every block. `confirm-drives` would have let it use the writes from before that power loss.
- **Cause:** A source of a running salvage counted as proven. The map repair had not needed that interval, and so had not checked it.
- **Fix:** A source needs a proof for each interval that the next salvage needs and the active record lacks.
- **Test:** `SalvageAfterAnInterruptedMapRepairNeedsTheProofOfAnInterval`.
- **Cost:** None.
