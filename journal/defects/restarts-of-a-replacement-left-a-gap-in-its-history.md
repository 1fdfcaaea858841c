# Restarts of a replacement left a gap in its history

**Found by** a model, by reading, and reproduced with stub targets.

**Symptom.** The only replacement restarted over 16 times during one rebuild, and the survivor was then lost. The sources of the salvage no longer covered the first epochs, so it
could not prove the blocks of the former mirror.

**Cause.** The metadata lists 16 intervals in which a replica has received every write. It joined two only within one incarnation, and otherwise dropped the oldest.

**Fix.** From 16 intervals on, it joins two adjacent ones if the proof of the second covers both:

- A witness proves the first, so the later incarnation has opened the drive with all its commits.
- The second's incarnation has left the drive's history. Only a confirmation can then prove either, and it proves both. This covers a replacement that reboots each time.

It drops an interval only beyond 64, which takes two replacements that alternate 128 times.

**Wrong guess.** The second rule first applied as soon as the next incarnation had registered without a counter. But a drive that moves to another host and back finds that
counter again, which would then prove the earlier interval too.

**Rejected, by argument.** A join across the epochs of another replacement is wrong once that one is lost. An unbounded list does not fit in the group's record on a small drive,
and a salvage searches all intervals for each epoch of each block.

**Remainder.** Beyond that limit the salvage marks blocks as lost, and keeps their versions for an acceptance (`KnownIssueOfReceivedIntervals`).

**Cost.** Up to 48 more intervals, about 1 KiB, for each such replica in the metadata and in the record of a degraded group.

**Tests.** In `ReceivedIntervalsTest`: `TwentyRestartsOfTheOnlyReplacementLeaveNoGap`, `SeventyRebootsOfTheOnlyReplacementLeaveNoGap` and
`TwoReplacementsThatAlternateFortyTimesLeaveNoGap`, which was an expected failure.
