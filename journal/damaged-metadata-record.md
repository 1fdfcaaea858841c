# One flipped bit in the metadata made blocks read as zeros

## Symptom

A tester, which is a model, found it. A bit in a volume's group ids flipped while the manager was stopped. Reads returned zeros,
and the health was `ok`.

## Cause

Neither SQLite nor etcd checks stored values, and the records had no checksum.

## Fix

Each record ends with a CRC32C of its key and value. A mismatch makes the manager wait for `recover-metadata`. Records of earlier
releases get theirs with the next commits, 64 KiB at a time; damage from before that stays undetected. SQLite's `integrity_check`
runs at each load, because a damaged page can hide a whole row.

## Rejected

An ordinary new field: an earlier release that leads during the upgrade keeps it while it changes the record, so the record would
seem damaged. The field's tag is therefore padded, which that release's serializer undoes. A key for each checksum has the same
problem.

## Test

`tests/cluster/test_damaged_metadata.py`, and `NoFlippedBitChangesARecordUnnoticed`.

## Cost

Nine bytes per record, and one more pass over an SQLite database per term.
