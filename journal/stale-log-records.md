# A damaged record was taken for the end of the log

## Symptom

A tester, which is a model, showed it on real processes. A bit flipped in a record that filled its zone. The drive
opened without the later commits, rejoined, and refused a later start.

## Cause

The search for a successor covered two zones, and that of such a record is in a third. The later records stayed in free
zones while the log reused their sequences.

## Fix

The search follows the damaged header, and also accepts a zone summary. For a zeroed header, which hides the successors,
the store checks each zone before its use and erases records from beyond the end of the log. A new salt for each opening
would have changed the format.

## Tests

`LogBoundaryTest`. `DiscardOfTwoTerabytesReadsNothing` counted the new reads of spare zones, so it now lets them finish
before its measurement.

## Cost and limits

One 4 KiB read when a zone is first used after an opening. A stale zone whose first header is destroyed too is not
recognized.
