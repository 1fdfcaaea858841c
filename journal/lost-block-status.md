# The status omitted lost blocks, or listed overwritten ones

## Symptom

A tester, which is a model, showed it on real processes. Blocks that a salvage lost were never listed. Those of a
damaged map page were listed until their target restarted, overwritten or not.

## Cause

The problem came from a counter in the target's memory.

## Fix

The store remembers which segments may have lost marks. The target counts the marks in those that changed, and reports
them for each group.

## Tests

`test_lost_blocks_are_listed_through_restarts_until_they_are_overwritten`.

## Cost and limits

A checkpoint record and an optional report field. Marks from an earlier release are listed once a read, the scrub or
`volume verify` has met them.
