# An unacknowledged write replaced the last intact copy of a block

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A block was corrupt on one replica. A write reached only the other, which crashed with the node. Its rejoin dropped
  that write, and the block was unreadable on both.
- **Cause:** A rejoin drops every unsettled version, because its writer may have been fenced (E5).
- **Fix:** If no replica has the current version intact, the rejoining one restores its write, provided that R11 lets it take effect.
  It notes the fences of its own epoch itself.
- **Not fixed:** After a fence the write must not take effect, and the old content no longer exists. That needs a store which keeps two
  versions of each unsettled block, and was not built. The write is also lost beyond the 256 retained blocks, or by a crash during the rejoin.
- **Tests:** `test_half_write_over_the_last_intact_copy_leaves_a_readable_block` and the simulator's rejoin check.
  `test_fenced_write_over_the_last_intact_copy_leaves_the_old_block` is expected to fail, and asserts that the fenced write stays dropped.
- **Cost:** A group record with a returning replica carries the fence history.
