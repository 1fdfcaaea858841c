# A stop did not flush Btrfs beside a stalled file system

**Found by** a tester, which is a model, by reading the flush.

**Symptom.** Another file system of the machine was stalled. The daemon gave its flush up after 15 s, and an unsynced file on a healthy volume with Btrfs was lost.

**Cause.** The flush of a block device does not reach Btrfs, so that relied on `sync()`, which takes the file systems one after another.

**Fix.** The flush of each device also calls `syncfs` on the mounts of its Btrfs.

**Not fixed.** A Btrfs that is mounted only in another mount namespace, and an image in a file, still rely on `sync()`.

**Cost.** None.

**Test.** `tests/guest/test_btrfs_flush.py`. The file was missing without the fix.
