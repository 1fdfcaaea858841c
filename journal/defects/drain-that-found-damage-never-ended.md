# A drain that found a damaged last copy waited without end

**Found by** a model, as the remainder of [an earlier fix](operations.md#a-drain-was-accepted-one-heartbeat-before-its-drive-reported-damage).

**Symptom.** The drain's own copy found a block that was damaged on every replica. The command printed "1 replicas have still to move" until its timeout.

**Cause.** The replica must stay, because its data may be readable again. Only the start of a drain checked that.

**Fix.** Once nothing else moves, the status lists `drain_blocked` with that reason, and the command fails with it. The drive stays draining, so the replica moves
as soon as the block is repaired, overwritten or discarded. One optional field.

**Test.** `test_drain_that_finds_a_damaged_last_copy_fails_and_ends_after_the_repair`.
It fails without the fix.
