# A full btrfs failed the drives

## Symptom

A tester, which is a model, showed it on real processes. Writes got EIO in place of "no space", and reads failed too.

## Cause

With copy-on-write, `fallocate` reserves no space for overwrites.

## Fix

A drive file on btrfs that has no data is marked `NOCOW` when it is opened.

## Tests

`test_drive_that_fills_its_file_system_serves_and_restarts[btrfs]`.

## Cost and limits

btrfs keeps no checksums for such a file; the store has its own. An existing file needs a new format. ZFS, snapshots and
reflinks are not covered.
