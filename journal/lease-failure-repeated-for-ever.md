# A lease that failed for lack of space left the drive hung

**Found by** a model, by reading, and shown on the simulated environment.

**Symptom.** The request slot was unreadable or held a takeover request, and a full copy-on-write file system refused its rewrite. The drive stayed hung and
asked for space, also after there was some.

**Cause.** The lease kept that `kNoSpace` as its permanent failure, and `SpaceAwaitingDrive` repeats every write that gets this code.

**Fix.** The failure is an IO error, so the drive fails, as after any other error of that write.

**Test.** `LeasedDriveTest.NoSpaceForTheLeaseEndsAWrite`.

**Cost.** None. Such a drive needed a restart before too.
