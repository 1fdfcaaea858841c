# Linux can split a direct write inside a block

**Found by** a tester, which is a model. **Not fixed.**

**Symptom.** A direct write of 2 MiB of whole blocks, from a buffer with 512-byte alignment, showed blocks that mixed two writes, on all three kernel front ends.

**Cause.** Linux ends a request where its list of pages is full, rounded to the logical block size of 512 bytes. The daemon gets two independent partial writes.

| Option, from reading | Result |
|---|---|
| A DMA alignment of a page | Neither the nbd nor the nvme-tcp driver lets a server set it, nor does ublk on Linux 6.12. It would refuse such writes. |
| A boundary or maximum size of requests | It adds splits, and does not remove the one at the end of the pages. |
| Hold a partial write until its other half arrives | Nothing marks it as a half, and the kernel may send the other only after the reply. |
| A logical block size of 4,096 bytes | Correct, but partition tables and file systems with 512-byte sectors would no longer open. It needs a new volume option. |

**Test.** `tests/guest/test_split_writes.py`, an expected failure.
