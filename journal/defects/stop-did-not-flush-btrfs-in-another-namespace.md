# A stop did not flush a Btrfs in another mount namespace, or an image in a file

**Found by** a developer, which is a model, as the remainder of [the flush of Btrfs](stop-did-not-flush-btrfs-beside-a-stalled-file-system.md).

**Symptom.** Another file system was stalled, the daemon stopped, and an unsynced file on a healthy volume was lost.

**Cause.** Only `sync()` reached these two, and it takes the file systems in turn.

**Fix.** If the daemon's namespace has no mount of a Btrfs, the helper creates a detached, read-only one, which shares the superblock, and calls `syncfs` on it. Each loop device
gets a flush of its own.

**Rejected.** A search of `/proc/*/mountinfo` misses a lazily unmounted file system, and its paths can lead through the stalled one. So can the query of a loop device's file.

**Cost.** One helper process for each loop device of the machine, at a stop.

**Tests.** `tests/guest/test_btrfs_flush.py`, on Linux 6.1 and 6.12.
