# A target restart erased its revision counters

**Found by** a tester, which is a model. After one `target restart`, a later crash beside a dead target counted as a reboot, and the cluster waited for an operator.

**Cause.** A counter file was named by its term and a count that each process starts anew. The second process of a term could not create its file, and
then erased the others so that no older term would seem current. The simulator's counters have no names.

**Fix.** The name includes the creation time.

**Test.** `CounterFilesTest.SecondProcessContinuesTheCounterOfATerm`.

**Cost.** One page of tmpfs per drive and restart within a term.
