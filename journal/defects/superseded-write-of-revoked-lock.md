# A superseded locked write failed after its lock was revoked

## Symptom

A tester, which is a model, found it in release 1.2.0. A holder was cut off between its write and the replies, and another node had written the whole
block meanwhile. The write failed with "the outcome of the write is unknown", although it had reached all replicas.

## Cause

A replica recorded a locked write as stored only if it was applied.

## Fix

It also does so whenever it answers with success. The record then tells the holder no more than the lost reply would have. A write that is superseded
by a version without data is refused before that point.

## Test

`LockRevocationTest.SupersededWriteOfARevokedHolderSucceeds`.

## Cost

None.
