# A target with over 64 MiB of volume states never served again

## Symptom

A tester, which is a model, found it. With 1,200 volumes of 1,024 allowed nodes each, restarted targets disconnected in a loop.

## Cause

All states for a shard went in one control message. So did a shard's inventory for a metadata recovery. Once they were split, the
messages were still queued at once, and a connection with over 256 MiB queued is closed.

## Fix

The manager sends states in messages of about 16 MiB before the rest of the update, and a target splits its inventory at 32 MiB. Each
part waits until the send queue has space. The wait does not count against the drives' confirmations.

## Test

`tests/cluster/test_large_volume_states.py` and `VolumeBacklogTest`. With `VOLUME_COUNT = 4300` and 8 GiB drives, which is 277 MiB of
states, the first takes 150 s. It passed once at that size.

## Cost

A shard's epoch changes and votes wait behind its unsent states.
