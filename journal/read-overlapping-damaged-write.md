# A read reported a loss beside an intact mirror

**Found by** a tester, which is a model. With one faulty drive, about one in 3,500 reads that overlapped a write failed with "no intact copy".

**Cause.** A read asked each replica once. The healthy one had answered before the write, and the faulty one after it was settled.

**Fix.** Before a read or repair gives up, it asks each replica that showed a lower version once more.

**Rejected.** Repeating the whole read. If the lower version is permanent, that turns the error into a timeout.

**Test.** `ReadFindsTheIntactCopyOfAWriteThatFollowedItsFirstAnswer`.

**Cost.** One more round trip for such a block.
