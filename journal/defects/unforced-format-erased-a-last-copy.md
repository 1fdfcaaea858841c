# A format without `--force` erased a last copy

**Found by** a reviewer, which is a model.

**Symptom.** With both mirrors down and the first MiB of one zeroed, `drive format --force` refused the drive, and `drive format` discarded all 256 acknowledged blocks.
It also erased 32 MiB of foreign data that began at 2 MiB. A target with `format_blank_drives` had the same mistake, and looked at only 128 KiB.

**Cause.** "Blank" meant that the first and the last MiB read as zeros. The forced path allows for a transient misread, and this one did not.

**Fix.** Both callers use `check_blank`. It reads the first 256 MiB and the last MiB, and samples the rest at intervals that grow with the offset; a sparse file's holes are skipped.
That finds a store whose start is really zero. It then writes a nonce into a slot that no store uses, and reads it back in one request with the superblocks.
That finds a device which returns zeros for every read, which no amount of sampling can. So a format without `--force` overwrites no superblock that exists.

**Rejected.**

| Option | Why not |
|---|---|
| Ask the manager, as `--force` does | It refuses every drive without a superblock while the cluster is degraded, which is when blank replacements are formatted. Servers also need no administrator's credential for a new drive. |
| Read everything | About 20 minutes for 4 TB. |
| One sample in each zone | 4 million reads for 4 TB. |
| Omit the discard | The new superblocks alone make the old store unreadable. |

**Cost.** About 400 MiB in 9,000 reads for 4 TB. Foreign data between the samples is still discarded, which the manual states.

**Test.** `tests/cluster/operations/test_unforced_format.py`, and `BlankDriveTest`. `test_format_skips_the_holes_of_a_large_file_in_memory` had required the defect: it now expects the
refusal, and then formats by force.
