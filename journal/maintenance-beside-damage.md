# A stop or drain gave up the only usable copy of damaged blocks

## Symptom

A tester, which is a model, showed two cases. `target stop` stopped the mirror of a drive listed as `drive_corrupted`,
and most reads failed. A drain of a last copy that misread 32 blocks deleted it, so they stayed lost after the fault.

## Cause

The last-copy rule counted replicas and ignored damage. A copy carries the version of a damaged block, but not its bytes.

## Fix

A stop needs another `in_sync` replica on a drive without mass corruption. A replica that reports unrestorable damaged
blocks does not move, and its drain is refused. Keeping it as a former replica instead would make R8 add it again after
each removal. A move that itself finds the damage is cancelled; at first it still completed.

## Tests

`test_mirror_of_a_corrupted_drive_is_not_stopped`, `test_block_returns_after_a_transient_fault_during_a_drain` and `test_drain_keeps_a_damaged_block_that_may_be_readable_again`.

## Cost and limits

A stop waits for the scrub of the corrupted drive, or until fewer than 16 of its blocks are damaged. A drain of either
mirror needs the blocks overwritten first, because the manager does not know which one has their bytes.
