# A restart stopped the shrinking of a sparse file

## Symptom

A tester, which is a model, showed it on real processes. A file without data stayed at 1,173 MiB.

## Cause

Opening treated every free zone as a hole, and only free zones were punched.

## Fix

The allocator and the checkpoints remember those zones, and shrinking punches them first.

## Tests

`SparseFile.ContinuesToShrinkAfterARestart`.

## Cost and limits

Space that an earlier release has already forgotten returns only after the file has grown over it again.
