# One unreadable log or checkpoint sector failed the drive

## Symptom

A tester, which is a model, listed it from the manual. With one unreadable sector in the checkpoint or in the entries of the log
tail, the store refused to open, and all its blocks had to come from mirrors.

## Cause

Both had one copy, and describe every later state of the drive.

## Fix

Drive format 2 has two copies of each checkpoint page, and of [each record's header and entries](zeroed-last-header.md). Opening
takes either, and then writes a checkpoint. The scrub verifies both.

## Tests

`MetadataCopyTest` makes each written sector in turn unreadable, zero or corrupt.

## Cost and limits

The checkpoint doubles, by about 0.01% of the data. The copies are neighbours, so a larger unreadable area can still hit both.
A new drive's first record precedes the change of format, which therefore repeats its records and moves the start of the log
(`FormatUpgrade.CopiesTheFirstRecordOfAnEmptyDrive`).
