# A full file system left no space for repairs

## Symptom

A tester, which is a model, showed it on real processes. Overwrites got "no space" on one mirror and were stored on the
other. Reads of those blocks then failed.

## Cause

The repair reserve existed only in the capacity, not in the space that a sparse file had obtained.

## Fix

Other writes leave 1/16 of the file's zones, at most 16, to repairs.

## Tests

`StoreSpace.RepairsFitOnAFullFileSystem`.

## Cost and limits

A sparse file is up to 16 MiB larger. Beyond this reserve such reads still fail.
