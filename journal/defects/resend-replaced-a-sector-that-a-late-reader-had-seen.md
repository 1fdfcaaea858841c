# A resend replaced a sector that a late reader had seen (open)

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

A complete fix needs a write that the targets refuse once they know a later attachment. That changes the data protocol, and was not tried.

**Test.** `test_resend_keeps_the_sector_that_a_late_reader_has_seen` is expected to fail.
