# A drive file on XFS did not open after a reflink

**Found by** a model, with a new test. After `cp --reflink` of a drive file, the target's next start refused it: "needs writes of 4096 bytes, but was formatted for 512".

**Cause.** `statx` then reported the block size of the file system as the alignment for direct IO, although smaller writes still succeed.

**Fix.** On XFS the alignment is at most the sector size of the device.

**Test.** `test_drive_with_a_reflink_survives_a_full_file_system[True]`. **Cost.** None.
