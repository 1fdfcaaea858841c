# A stalled NVMe host held all exports for 15 s of a planned restart

**Found by** a tester, which is a model, as a lead. It was then reproduced on real processes.

**Symptom.** An NVMe host sent a write and did not answer the R2T. During `daemon restart`, a write to another export succeeded only after 15.1 s.

**Cause.** The drain holds the new requests of all connections, and waits 15 s for one that is in the middle of a request or reply.

**Not fixed.** A shorter wait would close the connections of clients that are only paused, which fails a shared NBD export and loses the requests of a client that does not reconnect.
Passing a partial transfer to the next process needs a new state format.

**Test.** `test_request_beside_a_stalled_nvme_host_ends_within_its_timeout` is expected to fail.
