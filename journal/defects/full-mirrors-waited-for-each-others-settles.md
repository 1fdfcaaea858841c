# Full mirrors waited for each other's settles

**Found by** two testers, which are models, on real processes and with no fault.

**Symptom.** On two full drives of 32 to 256 MiB, deep overwrites stalled for seconds, and up to 94% failed with "no space" or a timeout. Release 1.1.0 passed.

**Cause.** An overwrite of a full drive waits until settles have freed its version reserve. The mirrors admit writes in different orders, so each filled its reserve with writes that
waited on the other. R3's repair should end that, but its read was ordered behind the waiting write. A barrier, such as that of an epoch change, waited in the same way.

**Fix.** If no settle has arrived for 10 ms, each waiting write that blocks a read, a repair or a barrier, directly or through other writes, is answered with `kNotReady`. Clients of every release
send it again with the same version, and it passes admission again.

| Rejected, by reasoning | Why |
|---|---|
| Refuse every such write at once | Without the queue, a large write loses to small ones, and one that has backed off to new ones, until its timeout. |
| Refuse a write that blocks any operation | Two overlapping writes would expel each other from the queue. |
| Plan the write again inside the store | That bypasses T6, so a failed write could replace a later partial write. |
| A larger reserve | It moves the deadlock to a deeper load. |

**Cost.** A resend of those writes. While overwrites wait, the store scans its pending operations every 10 ms.

**Test.** `VersionListTest.OverwriteThatWaitsForASettleDoesNotBlockItsRepair`. The writers of `StoreSpaceProperty` took the new answer for a failure, and now send the write again.
