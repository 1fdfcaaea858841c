# Targets confirmed a volume record that they had not stored

## Symptom

A tester, which is a model, found it. On 64 MiB drives, a volume with 1,024 long node names shrank in an unforced metadata
recovery.

## Cause

The store refuses a record above half a zone. The target only logged that.

## Fix

Such a record is stored in parts whose keys carry its checksum. The newest complete record counts, and older parts are erased once
it is durable.

## Rejected

A refusal by the manager. A replacement drive can be smaller than the one that was checked, and the documented limits would not
hold.

## Test

`tests/cluster/test_damaged_metadata.py`.

## Cost

A new kind of key on the drive, used only where the write failed before.
