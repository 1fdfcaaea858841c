# A manager at its request limit failed a resuming export

**Found by** a tester (a model), by reading.

**Cause.** The node took `BUSY` as the refusal of its resume, which ends the export.

**Fix.** It retries, as it does for an unavailable manager. A refused detach had left its attachment for the life of the node, and is now repeated too.

**Test.** `WaitsForAManagerThatIsAtItsRequestLimit` and `DetachThatTheRequestLimitRefusesIsRepeated`. **Cost.** None.
