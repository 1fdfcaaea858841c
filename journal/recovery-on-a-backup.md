# A recovery on a backup restored a cancelled drain and a removed target

## Symptom

A tester, which is a model, found it. A resumed target was drained again. The removed one was listed as down, so the next power
loss needed an operator.

## Cause

The recovery kept the backup's target and drive records, for their witnesses.

## Fix

It clears drains, evictions, planned stops and a rebalance. It erases a drive that no target reports and that a complete target
list, newer than the backup, lacks; and a target without drives.

## Test

`tests/cluster/test_damaged_metadata.py`.

## Cost

None: a recovery on an empty store has always lost these.
