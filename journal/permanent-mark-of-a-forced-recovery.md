# One forced recovery made every later one doubt running mirrors

**Found by** a tester, which is a model, on real processes. Long after the missed targets had returned, the loss of one target with the metadata
left its groups unavailable, and their salvage lost every block.

**Cause.** The target list is marked as incomplete after a recovery that may have missed an epoch. Each recovery inherited the mark, and
nothing cleared it.

**Fix.** The leader clears it once no volume can be missing, and no group waits for a missed drive or for the first epoch after its acceptance.
That needs a complete recovery or `confirm-metadata`: the return of all missed drives [does not show it](revocation-after-an-outdated-target-list.md).

**Test.** `DivergedGroupTest.ResolvedRecoveryDoesNotMakeALaterOneDoubtARunningMirror`.

**Cost.** None.
