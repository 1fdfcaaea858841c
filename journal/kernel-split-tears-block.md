# Linux can split a direct write inside a block

**Found by** a tester, which is a model. A direct write of 2 MiB of whole blocks, from a buffer with 512-byte alignment, showed blocks that
mixed two writes, on all three kernel front ends.

**Cause.** Linux ends a bio after 256 pages, and rounds that to the logical block size, which was 512 bytes. The daemon got two independent
partial writes.

**Fix.** `volume create --sector-size 4096` gives a volume's devices a logical block size of 4,096 bytes, inside which Linux never splits. An
export saves the size at its attach, so the upgrade of a daemon that ignored it does not change it under a connected host.

**Tried.** With 512-byte sectors, ublk and NVMe/TCP advertised a request boundary every 512 KiB, so that the end of one bio and the start of the
next would fit in one request. One run passed by chance, and the change was committed. A trace then showed all 12 of 12 writes still split,
because Linux never merges the part that it has cut off a bio. It was reverted, and the test now reads that trace.

**Not fixed with 512-byte sectors,** which remain the default. No server can cure that:

1. Take two histories on such a device. In the first, a program writes a whole block, and Linux sends sectors 0 to 6 as the end of one request
   and sector 7 in another. In the second, a program writes only the data of that first request, and waits for it.
2. Until the server replies, it can have received the same bytes in both. NBD, NVMe and ublk have no field that relates two requests, and Linux
   may send the second request arbitrarily late, because its thread can be preempted or wait for a page in between.
3. In the second history the server must reply with success, because the write is valid and nothing else will arrive. From then on every read, on
   any node, must return those seven sectors.
4. So it does the same in the first history, where a read before the second request returns a mixed block.

An error fails a valid write of the second history. A wait has no bound in the first, so any finite one fails there. Nothing can be recorded
earlier, because the first request is the first event that the server sees. A DMA alignment of a page would refuse valid writes, and no driver of
Linux 6.12 lets a server set it. A default of 4,096 bytes would break disk images with 512-byte partition tables, and 512-byte direct IO.

**Tests.** `tests/guest/test_split_writes.py`, with an expected failure for an `nbd-device` with 512-byte sectors, and `tests/cluster/test_sector_size.py`.

**Cost.** Optional fields in the volume record and the saved export. A volume cannot change its sector size later.
