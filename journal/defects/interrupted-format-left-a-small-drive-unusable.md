# An interrupted format left a small drive unusable

**Found by** the simulator, in seed 19867, once all seeds ran ordered commits. It was not tried on real processes.

**Symptom.** A target lost power while it formatted a blank drive. The drive then failed with "no Twinblock superblock" until an operator formatted it by force. It held no data.

**Cause.** Formatting stamps the first log record, and then writes the superblocks. On a drive under 64 MiB those stamps lie in the 128 KiB that must be zero for a drive to count as blank.

**Fix.** That test ignores the checksums of those 16 sectors. A drive that has been opened has stamps beyond them, so it still does not count as blank if its superblocks are zeroed.

**Rejected.** Writing the superblocks first would turn the same power loss into an unknown tail.

**Cost.** None.

**Test.** `InterruptedFormat.LeavesASmallDriveBlankOrFormatted`.
