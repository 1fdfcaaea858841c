# An unacknowledged write replaced the last intact copy of a block

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A block was corrupt on one replica. A write reached only the other, which crashed with the node. Its rejoin dropped
  that write, and the block was unreadable on both.
- **Cause:** A rejoin drops every unsettled version, because its writer may have been fenced (E5).
- **Fix:** If no replica has the current version intact, the rejoining one restores its write, provided that R11 lets it take effect.
  It notes the fences of its own epoch itself.
- **After a fence** the write must not take effect. The replaced data stays on the drive until a checkpoint frees it, so the store now
  remembers the last 1,024 overlay extents that unsettled writes have replaced. The rejoin reads those, or the extent in the map page, and
  verifies the data by its hash. It repairs the source if the version and checksum match.
- **Not covered:** A checkpoint between the fenced write and the rejoin, as in a planned stop, can free the old data. Pinning it would take
  space that a full drive lacks. A crash during the rejoin also loses the retained blocks.
- **Tests:** `test_half_write_over_the_last_intact_copy_leaves_a_readable_block`,
  `test_fenced_write_over_the_last_intact_copy_leaves_the_old_block` and the simulator's rejoin check.
- **Cost:** A group record with a returning replica carries the fence history. Each write has one more lookup in the overlay, and a
  rejoin up to three more reads for each of its first unsettled blocks.
