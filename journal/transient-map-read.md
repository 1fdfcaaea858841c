# One bad read of a map page freed live blocks

## Symptom

A tester, which is a model, showed it on real processes. A checkpoint read a map page wrongly once. After a restart the
replica was `in_sync`, and new writes overwrote 15 to 18 of its blocks.

## Cause

The merger tested for damage before it loaded the page. It kept the leaf and freed the zones to which the page referred,
and after the restart the page verified again.

## Fix

A page that fails is read again. If it still fails, the same checkpoint replaces it by suspect blocks.

## Tests

`TransientFaultTest.OneBadReadOfAMapPageInACheckpointLosesNothing` and `CheckpointKeepsNoMapPageWhoseZonesItFrees`.

## Cost and limits

Up to four more reads of a damaged page.
