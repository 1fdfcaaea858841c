# A closed drive file stayed locked for a moment

**Found by** CI, in `DriveTest.PreallocatedFileKeepsItsSpace`.

**Symptom.** An open that directly followed a close failed with "in use by another process": in 7 of 3,000 runs on a loaded machine.
A target retries a busy drive, so it lost only time.

**Cause.** The lock ended with the last reference to the open file. A request that a worker thread of io_uring has run can hold one after its completion.

**Fix.** The last owner of the descriptor unlocks it explicitly. A cancelled request is such an owner, so a hung write still holds the lock.
The same 3,000 runs then passed.

**Limits.** The claim of a block device has no such call, and ends with the last reference.

**Test.** `DriveTest.ClosedDriveIsUnlockedWhileTheKernelRefersToItsFile`.

**Cost.** One system call for each close.
