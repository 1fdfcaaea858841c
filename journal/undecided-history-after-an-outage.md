# The history check was undecided after a long outage

**Found by** the simulator, with seed 9600091263.

**Symptom.** `undecided` for one block. About 60 operations had waited up to 7 s for the end of an outage, beside dozens of failed writes and partial discards.

**Cause.** All those operations overlap, and no search order decided them within its limit. The history is linearizable. Leaving out the failed writes was a wrong guess:
some of them explain observations.

**Fix.** Before its long search, the checker halves the longest duration again and again, by moving invocations later. That only adds constraints, so an order that it
then constructs is valid for the recorded history. A failure of that search proves nothing, and the long search follows.

**Test.** `CheckerTest.DecidesOperationsThatWaitedForTheEndOfAnOutage`.

**Cost.** Up to about 30 short searches for a block that the others have left undecided.
