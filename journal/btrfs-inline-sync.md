# With `buffered_io` on btrfs, a stalled drive blocked the shard

## Symptom

A tester, which is a model, showed it on real processes. The healthy drive of the shard went down too.

## Cause

btrfs syncs a buffered `RWF_DSYNC` write inside `io_uring_enter`.

## Fix

Buffered writes are submitted with `IOSQE_ASYNC`. So are reads that bypass the cache: the periodic reads of a
[drive's lease](second-path-overwrites-log.md) brought the stall back, because they waited for the inode lock of the stalled sync.

## Tests

`test_stalled_file_system_blocks_neither_the_shard_nor_its_reload[btrfs-True]`.

## Cost and limits

Each buffered write, and each read of the scrub, the lease or an opening, goes through a kernel worker.
