# A mirror's restart completed a drain that a damaged block had stopped

**Found by** a tester, which is a model. A block was corrupt on both replicas, and only temporarily on the draining one, so the move was cancelled.
After a restart of the mirror, the draining replica left the group. The block stayed unreadable after its fault had ended.

**Cause**, from the code. A replacement joins, R8 adds the returned mirror, and `remove_surplus()` prefers the draining drive.
`has_move_found_damage()` is false, because no move is running.

**Fix.** Each replica reports how many of its unreadable blocks it has received without data, and the one with the most leaves. Removing the latest
member was rejected: that is the returned mirror, whose fault may be the transient one.

**Cost.** One optional heartbeat field. The drain waits until the block is readable or overwritten. A replacement on an earlier release does not report
the count, and stays as before.

**Test.** `test_block_returns_after_a_transient_fault_and_a_mirror_restart_during_a_drain`.
