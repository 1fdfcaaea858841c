# A manager at its request limit failed a resuming export

**Found by** a tester (a model), by reading.

**Cause.** The node took `BUSY` as the refusal of its resume, which ends the export.

**Fix.** It retries, as it does for an unavailable manager.

**Test.** `WaitsForAManagerThatIsAtItsRequestLimit`. **Cost.** None.
