# A failed write replaced a later compare-and-write of zeros

- **Found by:** A model, by reading rule R11. It then reproduced on real processes, with both writable modes.
- **Symptom:** A write timed out after it had reached one replica, which crashed and was replaced. A compare-and-write of zeros over
  the zeros of that block succeeded. After a power loss of the members, the block had the failed write.
- **Cause:** That operation wrote nothing, so no version from a later epoch stopped R11. The confirmation of a repeated discard (F5)
  uses the same path. Reads and miscompares are not affected, because a failed write may take effect after them.
- **Fix:** It writes a range of zeros, unless the block's version is from the current epoch or an exclusive attachment has had no failed
  write in the group. Adjacent blocks get the same version, because the confirmation of a large discard would otherwise fill the map.
- **The same mistake elsewhere:** An exclusive partial write kept its base over an automatic salvage or a merge, which may have applied
  a failed write. It now reads the block again in each new epoch if a write has failed, and fails if the base has changed.
- **Tests:** `test_failed_write_does_not_replace_a_later_compare_and_write_of_zeros`, `ZeroUpdateTest` and `PendingWriteTest`.
- **Cost:** One write without data for each such block. Like a discard, it can fail on a drive whose map is full.
