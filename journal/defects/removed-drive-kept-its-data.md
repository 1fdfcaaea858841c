# A drained and removed drive kept users' data

**Found by** a reviewer, which is a model.

**Symptom.** After the documented drain and removal of a target, 30,548 of 50,000 test card numbers were still on its unencrypted drives, and no command said so.

**Cause.** The deletion of a replica frees its blocks, and discards only whole zones. A preallocated file gets no discard, and a device may ignore one.

**Fix.** The running target erases a drained drive before its removal, and `drive erase` does it for any other. [drive-erasure.md](../decisions/drive-erasure.md) has the design.

**Cost.** A removal writes and reads the whole drive, unless it has `--keep-data`.

**Test.** `tests/cluster/operations/test_drive_erasure.py`, `ErasureTest` and `DriveErasureTest`.

**Remnants.** A tester of this fix, which is a model, found that `drive erase` left the partial last sector of a file, and foreign bytes in the slots of the lease. It now clears both.
