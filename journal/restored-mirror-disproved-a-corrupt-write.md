# A restored mirror disproved a write that was corrupt on the other

- **Found by:** A model that reviewed the simulator's excluded case. It reproduced on real processes.
- **Symptom:** After a power loss, one mirror returned from an image, and the other had a flipped bit in its last acknowledged write.
  Reads returned the older content.
- **Cause:** A power loss used to leave such a block, so a member without a witness had to be able to disprove it. Since the watermark,
  opening drops an interrupted commit, and only corruption leaves one.
- **Fix:** Each incarnation records whether it found a watermark. In a merge, an unproven member proves nothing about a version that
  is damaged on such a drive. The block fails reads until it is overwritten or accepted.
- **Not covered:** Drives of format 1, and a damaged watermark, where the state still equals a plain power loss.
- **Test:** `test_restored_mirror_beside_a_corrupt_last_commit_returns_no_old_data`.
- **Cost:** Two optional fields. A half-written block that is corrupted during a power loss of all members now needs
  `cluster confirm-drives --accept-torn-blocks`.
