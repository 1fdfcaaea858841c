# A mirror's restart completes a drain that a damaged block had stopped

**Found by** a tester, which is a model. A block was corrupt on both replicas, and only temporarily on the draining one, so the move was cancelled.
After a restart of the mirror, the draining replica left the group. The block stayed unreadable after its fault had ended.

**Cause**, from the code. A replacement joins, R8 adds the returned mirror, and `remove_surplus()` prefers the draining drive.
`has_move_found_damage()` is false, because no move is running.

**Not fixed.** An untried fix: while members list damaged data, remove the replica with the latest join epoch.

**Test.** `test_block_returns_after_a_transient_fault_and_a_mirror_restart_during_a_drain` is expected to fail.
