# A torn commit passed its checksums

## Symptom

A tester, which is a model, showed it on real processes. The application's pages ended with their own CRC32C. After one
power loss, reads returned stale pages of another volume.

## Cause

All such pages have the same CRC32C, so the previous content of a reused log zone passed as the data of the torn record.
Another initial value would not help, because a CRC is linear.

## Fix

Each log record also holds a 32-bit hash of each block, derived from a CRC-64, in entries that earlier releases ignore.
Opening checks both for the last record. It also reads a damaged end of the log twice before it acts on it.

Reads, the scrub and evacuation at first used only the CRC32C, and missed a drive that drops or misdirects a completed
write of such a page. They now check the hash too, which the overlay, the zone summaries and the map pages keep.

XORing each block with a function of its version would have needed no space, but no earlier release could read it.
One hash for the whole record would have fitted in its padding, but cannot tell which blocks are intact.

## Tests

`CollidingChecksums.EachStaleBlockOfTheLastCommitIsTorn`, `MisdirectedWriteTest` and
`TransientFaultTest.OneBadReadOfTheLastCommitAtAStartLosesNothing`.

## Cost and limits

One CRC-64 and 6 bytes of log for each written block. The entries of 9 blocks no longer fit in one sector.

One CRC-64 for each block that is read or moved. A map page holds 113 extents instead of 128, and an extent takes 40 bytes
of memory instead of 32. Blocks that an earlier release has checkpointed have no hash until they are written again.
