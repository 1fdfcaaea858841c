# An unsettled discard made a salvage take 12 s per GiB

**Found by** a tester, which is a model, on real processes.

**Symptom.** A source had 1.5 GiB of unsettled discards over unwritten blocks, and the salvage took 18 s. A target that returned with such discards stalled until it was quarantined.

**Cause.** The versions below an unsettled run were read and returned block by block. A table then used 64 of 2,048 results, and read the rest again.

**Fix.** `read_versions` extends dataless versions over all following blocks that have the same extents in each layer of the map. The work follows the stored extents.

**Cost.** None.

**Test.** `PreservedVersionsTest.VersionsUnderAnUnsettledDiscardAreListedAsRanges`.
