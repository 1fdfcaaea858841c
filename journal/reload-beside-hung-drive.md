# A reload beside a hung drive blocked the shard

## Symptom

A tester, which is a model, showed it on real processes. After SIGHUP the healthy drive of the shard went down too.

## Cause

A reload opens every listed path, and called `lseek(SEEK_HOLE)` before it found the file locked. ext4 waits for the hung
IO there.

## Fix

The lock comes first.

## Tests

`test_stalled_file_system_blocks_neither_the_shard_nor_its_reload[ext4-False]`.

## Cost and limits

A file system whose `open` itself hangs, such as NFS, would still block a reload.
