# A target with over 64 MiB of volume states never served again

## Symptom

A tester, which is a model, found it. With 1,200 volumes of 1,024 allowed nodes each, restarted targets disconnected in a loop.

## Cause

All states for a shard went in one control message. So did a shard's inventory for a metadata recovery.

## Fix

The manager sends states in messages of about 16 MiB before the rest of the update, and a target splits its inventory at 32 MiB.

## Test

`tests/cluster/test_large_volume_states.py`.

## Cost

None.

## Not covered

The messages are queued at once, and a connection with over 256 MiB queued is closed. That takes about 3,900 such volumes on one
shard. Argued from the code.
