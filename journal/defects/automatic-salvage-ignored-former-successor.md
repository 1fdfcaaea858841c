# The loss of a mirror needed an operator after two evictions

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two drives of one target were evicted in turn, the second as the replacement of the first. The healthy replica then died, and the groups waited
for `volume salvage`, which lost nothing.

**Cause.** An automatic salvage needed one successor that had joined in the epoch after the eviction.

**Fix.** Former successors that have stayed up cover the epochs in between with their stored intervals, as in a requested salvage, and are sources too.

**Cost.** The salvage reads those drives, which may be slow.

**Test.** `AutomaticSalvageTest.UsesTheWritesOfAFormerSuccessor`.
