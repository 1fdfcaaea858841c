# A drive that failed every data read stayed in_sync

## Symptom

A tester, which is a model, made all reads beyond a drive's first MiB fail. The health stayed `ok`, and the later loss of
the mirror lost the volume. The fix for [unreadable areas](unreadable-area.md) had introduced this.

## Cause

A drive failed only if its superblocks were unreadable. Otherwise the scrub repaired it in place for ever.

## Fix

After a failed read the store also probes 8 blocks across its used space, and fails if 7 are unreadable. A smaller fault
must not fail the drive, which may hold a last copy. So a drive whose second urgent scrub pass finds many new failures
reports an error while it keeps serving, and the manager moves its replicas away. A move, unlike an eviction, keeps both
copies `in_sync` until the new one is complete.

## Tests

`TransientFaultTest.ReadErrorsInAllZonesFailTheDriveAndDamageNothing` and
`test_replicas_leave_a_drive_whose_repairs_do_not_last`.

## Cost and limits

At least two more reads for each unreadable block. The readable rest of a drive that fails the probes is not copied.
