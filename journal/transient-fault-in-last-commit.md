# A read fault that outlasted a start destroyed the last commit's blocks

## Symptom

A model found it by reading the code, and a unit test showed it. If a block of the last commit was misread throughout one
start, it stayed unreadable after the fault had ended, unless a mirror had it.

## Cause

Opening rewrote the last record as it was read, and a torn block kept no address.

## Fix

Opening skips the damaged blocks. A torn block keeps its address and hash, and its zone is not reclaimed. While no replica can
repair or disprove it, the target reads it again, and stores it as a repair if it is intact. The store does not do that as it opens,
because a commit there would change the sequence that witnesses compare.

## Tests

`TransientFaultTest.LastCommitReturnsAfterAFaultThatOutlastsAStart` and `TransientTornBlockTest.TornBlockReturnsWhenItsFaultEnds`.

## Cost and limits

Up to 1/8 of the log reserve. A fault in both copies of the last record's entries still leaves an unknown tail, and the start erases that record
(`KnownIssueOfTransientFaults.LastCommitReturnsAfterAFaultInBothCopiesOfItsEntries`).

One attempt refused to open while the watermark was above the readable log, which destroys nothing. But a permanent fault of those two sectors then lost the
whole drive instead of one commit, and eight store tests failed. Keeping the record aside while the log continues in another zone was not tried.
