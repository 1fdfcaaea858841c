# A full file system failed a drive that was a sparse copy

**Found by** a model, when an experiment made a test copy a drive file after its first checkpoint. A write to a slot got `ENOSPC`, and the drive failed.

**Cause.** A start allocated only free zones again. A sparse copy also has holes in the unwritten parts of the zones in use.

**Fix.** After a start, the store allocates the zones of the log tail and the partly filled slot zones in the background. A write to any other hole
[waits for space](full-btrfs.md).

**Test.** `SparseCopy.FullFileSystemDoesNotFailTheDrive`. **Cost.** One `fallocate` for each such zone and start.
