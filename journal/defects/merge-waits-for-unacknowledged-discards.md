# The merge of full mirrors waited for discards that were never acknowledged

**Found by** a model, in a unit test. It was not tried on real processes.

**Symptom.** Both mirrors were full, and each had thousands of discards of unwritten blocks that the other lacked. After their restart the group waited for space forever.

**Cause.** A merge omitted unsettled data that did not fit, but no discard. Each discard needs a map entry.

**Fix.** If all replicas are full, one with a witness omits an unsettled discard that it lacks. That proves that the discard was never acknowledged.

**What remains.** A settled discard, or any on a replica without a witness, may have been acknowledged. Omitting it changes no content at once, but a resend of a lower write would then
be stored on that replica and superseded on the other. A record of the omission takes as much space as the discard. So that merge still waits (`KnownIssueOfFullMirrors`).

**Cost.** None.

**Test.** `FullMirrorsDiscardTest.MergeOmitsUnacknowledgedDiscardsThatDoNotFit`.
