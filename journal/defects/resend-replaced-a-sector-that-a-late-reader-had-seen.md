# A resend replaced a sector that a late reader had seen

**Found by** a tester, which is a model.

**Symptom.** A client wrote a block, lost the reply, and had a write to one sector of that block acknowledged. Its resend of the block was delayed. Another node
attached meanwhile and read the block with the sector, and later without it. Each sector's history is valid, but the block's write took effect twice.

**Cause.** A resend is applied if nobody has read its original, so that it takes effect at the second time. The daemon asks the manager about other attachments before
it sends the write. A later reader is harmless if whole blocks were overwritten. After a write to a part of a block, the other sectors still show the original.

## Attempts

| Attempt | Result |
|---|---|
| Count an overwrite of a part of a block as a read, so that the resend fails | Built. The tester's script passed. But a new write or discard that equals the original then gets `EIO` although nobody has read the range, and `test_only_node_of_a_shared_volume_can_repeat_an_overwritten_write` failed. The simulator's check of failed repeats also requires a read. Undone. |
| Ask the manager again just before the transmission, or write with a comparison | Not built. The network can still delay the write, and a comparison stops no reader. |

## Fix

A resend whose original was overwritten carries the attach count of the manager's answer, in a header field that writes did not use. A replica that knows a higher count
refuses it, and the client gets `EIO`. A reader needs every replica to know its attachment (C1). So a replica either refuses the resend, or has admitted it before that
reader's first request, which the store orders after it.

**The same mistake elsewhere.** The resends of a shared export had it too, both the compare-and-write of a mixed block and a discard. They carry the count as well. A partial
resend could also have joined the write of another sector, which has no count, so it now runs by itself.

**Cost.** One comparison for each write on the target. The resend also fails if the overwrite covered whole blocks, where the late reader is harmless: a record has no flag
for the difference. An attach just before the manager's answer had that result already. A target of release 1.3.0 ignores the count.

**Test.** `test_resend_keeps_the_sector_that_a_late_reader_has_seen` was the expected failure.
