# A corrupt reply made writes skip a replica

**Found by** a tester, which is a model. With `--no-encrypt`, one flipped bit in a "stale epoch" reply removed a replica from the
group record. The node acknowledged writes without that replica, and other nodes read old data. A flipped epoch stopped its IO for good.

**Cause.** Only headers, runs and block data had a checksum. Group records, error messages and the digests of a copy had none.

**Fix.** The header of a reply without runs has the CRC32C of its data, in a field that was reserved. A mismatch closes the connection,
and the request is sent again. Replies of earlier releases stay unchecked.

**Test.** `CorruptMessageTest.CorruptGroupRecordIsNotAdopted`.

**Cost.** One checksum per error or digest reply.
