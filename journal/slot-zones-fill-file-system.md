# Slot zones left no log space on a full file system

## Symptom

A tester, which is a model, showed it on real processes. A sparse drive had filled its file system, of which 64% was live data, and
every 50th block was corrupt. Nearly all overwrites got "no space". From 74% on they did so without any corruption.
Another tester showed that this outlasted the repair, and that discards and deletions could fail too.

## Cause

The limit of slot zones followed the drive's nominal size, so they took nearly the whole file, and were never reclaimed. Reclaim also
skipped every log zone that was over 7/8 live, although it fitted in the holes of the slot zones.

## Fix

On a full file system the limit follows the size of the file, and a zone is evacuated whenever holes can take it. At 68% that still
failed: intact zones had become slot zones before the damage in the others was known. So for each retained zone, a slot zone is evacuated.

## Tests

`CorruptSparseFileTest`.

## Cost and limits

More copying while the file system is full.
