# A paused target kept using a drive that had been formatted

**Found by** a model, by reading, and shown on real processes.

**Symptom.** `drive format --force` [misses a paused owner](format-of-leased-drive.md) behind another path. When the owner continued, it wrote to the new
drive and acknowledged those writes, although the rest of its log was gone.

**Cause.** A format erases the slots of the lease, and the owner took that for zeroed sectors and rewrote them.

**Fix.** An owner that finds its slot erased reads the superblock, in each renewal until one is intact. Another UUID fails the drive.
A blank medium does not, because the scrub repairs zeroed superblocks.

**Tests.** `test_paused_target_fails_its_drive_after_a_format_through_a_second_path`, `LeasedDriveTest.PausedOwnerNoticesAFormat`,
`OwnerNoticesAFormatThatItHasSeenUnfinished` and `ZeroedSectorsAreNoFormat`.

**Cost.** A read of 128 KiB after a slot was erased.

**Open.** The command still destroys the copy of a paused owner (`KnownIssueOfLeases.FormatDetectsAPausedOwner`). The owner's host lock cannot decide that,
because a clone, which the operator is told to format, has the same nonce.
