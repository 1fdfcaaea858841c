# A write that the network corrupted failed with "data loss"

**Found by** a tester, which is a model, with `--no-encrypt`.

**Cause.** The target refused the write with the code that a node takes for a lost block.

**Fix.** It answers "IO error", after which nodes of every release send the write again.

**Test.** `CorruptMessageTest.CorruptWriteIsSentAgain`.

**Cost.** A link that corrupts every transmission now gives a timeout in place of an immediate error.
