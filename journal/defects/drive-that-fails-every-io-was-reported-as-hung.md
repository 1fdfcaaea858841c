# A drive that fails every IO was reported as hung

**Found by** a developer, which is a model, in the script of a tester.

**Symptom.** If the lease had ended before its first write, the drive was `hung` for as long as the fault lasted, and not `failed`.

**Cause.** The write waited for the lease, whose renewal waited for a readable slot, so the store never saw an error.

**Fix.** While a write waits, a renewal that can neither read the slots nor write one fails the drive. An idle drive still outlasts such a fault.

**Cost.** None.

**Test.** `SlowLeasedDrive.DriveThatFailsEveryIoAfterItsLeaseHasEndedIsFailed`, which failed without the fix, and
`LeasedDriveTest.IdleOwnerOutlastsAFailureOfEveryIo`.
