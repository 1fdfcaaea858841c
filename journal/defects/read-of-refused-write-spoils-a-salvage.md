# A read of a refused overwrite made a salvage lose its blocks

**Found by** a tester, which is a model, on real processes.

**Symptom.** A full replacement refused an overwrite, and the application read the range. After the loss of the complete copy, the salvage marked about 400 blocks as lost, although a
returned mirror had their acknowledged content.

**Cause.** The complete replica had stored the write. The read returned it, and the replacement stored its version without data (C6).

**Fix.** [The write now reaches no replica](refused-write-stays-on-one-mirror.md). The tester proposed that the read return the holder's previous content. That is unsound: the refused write may have
superseded a lower one there, which the replacement has stored and which was acknowledged.

**Cost.** That of C7.

**Test.** `RefusedWriteTest.SalvageAfterAReadKeepsTheAcknowledgedContent`, which was an expected failure.
