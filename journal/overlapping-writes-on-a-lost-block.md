# A discard of lost blocks failed with "data loss"

- **Found by:** A model, while it looked for the cause of simulator seed 103293, which no longer replays. It then showed the case on real processes.
- **Symptom:** A damaged map page had lost some blocks. Much later, an exclusive attachment from before the loss sent a discard and an overlapping write.
  The discard failed.
- **Cause:** A lost block refuses earlier tokens. The attachment renewed its token only after an operator's salvage, and not after a map repair or a merge.
  A refused write cannot take a new version once an overlapping one has a higher version (C2).
- **Fix:** An exclusive attachment takes a new token in each epoch.
- **Test:** `tests/cluster/test_lost_block_overwrites.py`. The simulator's final bursts no longer excuse a failed whole-block write on a lost block.
- **Cost:** One more round trip for the first write to a group after each change of its epoch.
- **Unknown:** Whether that seed had this cause. 10,000 seeds with its faults passed before the fix.
