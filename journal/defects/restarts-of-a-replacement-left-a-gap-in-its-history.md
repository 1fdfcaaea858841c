# Restarts of a replacement left a gap in its history

**Found by** a model, by reading, and reproduced with stub targets.

**Symptom.** The only replacement restarted over 16 times during one rebuild, and the survivor was then lost. The sources of the salvage no longer covered the first epochs, so it
could not prove the blocks of the former mirror.

**Cause.** The metadata lists 16 intervals in which a replica has received every write. It joined two only within one incarnation, and otherwise dropped the oldest.

**Fix.** It also joins an interval that a witness proves with the adjacent one of a later incarnation, whose proof then counts for both.

**Remainder.** Intervals that are not adjacent, as of two replacements that alternate over 32 times, or that have no witness, are still dropped (`KnownIssueOfReceivedIntervals`).
The salvage then marks blocks as lost, and keeps their versions for an acceptance.

**Cost.** None.

**Test.** `ReceivedIntervalsTest.TwentyRestartsOfTheOnlyReplacementLeaveNoGap`, which fails without the fix.
