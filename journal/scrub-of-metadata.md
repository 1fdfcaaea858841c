# The scrub skipped checkpoints and cached map pages

## Symptom

A tester, which is a model, showed it on real processes. One flipped bit on each mirror, many passes apart, lost 128
blocks or both drives at the next restart.

## Cause

The scrub used the ordinary read path, which takes map pages from the cache. Nothing read the superblocks, the
checkpoint or the log tail.

## Fix

The scrub reads them all from the medium. The store has their content in memory, so a checkpoint rewrites them without a
mirror.

## Tests

`test_damaged_metadata_is_rewritten_before_a_restart_needs_it`.

## Cost and limits

One more read for each map page, and the log tail twice per period.
