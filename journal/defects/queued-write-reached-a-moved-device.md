# The queued write of a dead host reaches a moved device

**Found by** a model that reviewed the exclusions of the manual.

**Symptom.** Two SCSI initiators share one LIO disk. A write waits in the first while the drive moves to the second, and is then executed.

**Cause.** Only the device can refuse a submitted write, and a target takes no persistent reservation.

**Not fixed, and no fix was tried.** A target would register, and preempt with an abort, when it takes the lease. That is more than a repair:

- A reservation covers the whole device, so it would exclude the owners of its other partitions.
- It outlasts its target, so `drive format`, `drive release-lease` and an earlier release on another host could no longer write.
- The target does not run as root, and Linux 6.1 allows the reservation ioctls only with `CAP_SYS_ADMIN`.

**Test.** `tests/guest/test_moved_device.py` is the expected failure. `dd` stands for the dead target.
