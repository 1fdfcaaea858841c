# A full btrfs failed the drives

## Symptom

A tester, which is a model, showed it on real processes. Writes got EIO in place of "no space", and reads failed too.

## Cause

With copy-on-write, `fallocate` reserves no space for overwrites.

## Fix

A drive file on btrfs that has no data is marked `NOCOW` when it is opened.

That left ZFS, older btrfs files, snapshots and reflinks. A file of the first two kinds now stops growing while its overwrites still fit, so
clients get "no space". If something else takes that space, a refused write is repeated: the drive is reported as hung, and continues by itself once
there is space. With buffered IO the refused write could consume the writeback error of an earlier one, so syncs use a descriptor of their own.
A reserve file was rejected, because overwrites of shared extents would use it up at once.

## Tests

`test_drive_that_fills_its_file_system_serves_and_restarts[btrfs]`, `test_full_file_system_does_not_fail_a_copy_on_write_file` and
`test_copy_on_write.py`. ZFS was not tested.

## Cost and limits

btrfs keeps no checksums for a `NOCOW` file; the store has its own. Another file leaves a quarter of its file system free, at most 1 GiB. A waiting drive
serves no reads either, and a sync that fails for lack of space still fails the drive. Without any space the drive can store no epoch, so it cannot stay in its groups
(`test_drive_with_a_reflink_is_not_hung_on_a_full_file_system`).
