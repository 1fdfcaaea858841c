# A restarted target did not rejoin the groups of a thin volume

**Found by** a tester, which is a model, on real processes.

**Symptom.** With 96 MiB written of 2 GiB, a target that returned after 4 s stayed out while 4% was copied. The group had one complete copy for 50 s more.

**Cause.** A replacement counted as 90% done by its compared address space, of which the unwritten part is done after the first digests.

**Fix.** It must also have copied 90% of the bytes that it has copied or expects to copy.

**Cost.** None.

**Test.** `OriginalOfAThinVolumeRejoinsWhileMostDataIsUncopied`.
