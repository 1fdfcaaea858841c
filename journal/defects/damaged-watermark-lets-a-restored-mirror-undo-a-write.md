# A damaged watermark let a restored mirror undo an acknowledged write

**Found by** a model that reviewed the exclusions of the manual, by reading. It reproduced on real processes.

**Symptom.** A cluster of 1.1.0 lost power. One mirror returned from an image. The other had a flipped bit in its last acknowledged write, and another in its watermark. After the upgrade, reads
returned the content before the write.

**Cause.** A drive of format 2 whose watermark was damaged counted as one of format 1, where a power loss alone can leave a damaged commit. A mirror without a witness could then disprove the write.
The [earlier fix](recovery.md#a-restored-mirror-disproved-a-write-that-was-corrupt-on-the-other) had called this state equal to a power loss, but none damages the watermark, which is in one sector.

**Fix.** Every drive of format 2 counts as one that detects interrupted commits. The block stays torn.

**Cost.** If a power loss interrupts a commit and the watermark is corrupt too, or 1.1.0 has not yet written its first one, that block needs `cluster confirm-drives --accept-torn-blocks`.
Format 1 is unchanged: there the state does equal a power loss.

**Tests.** `test_restored_mirror_does_not_undo_the_write`, `InterruptedCommitTest.DamagedWatermarkOfVersion2IsNoSignOfAPowerLoss`. Both failed before the fix.
