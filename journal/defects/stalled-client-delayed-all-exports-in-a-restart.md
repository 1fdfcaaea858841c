# A stalled client held the IO of all exports for 15 s in a planned restart

**Found by** a tester, which is a model.

**Symptom.** An NVMe host had stopped within a write, or a client did not read its reply. A planned restart then held every other request for 15 s.

**Cause.** The drain first held all new requests, and then waited for that client.

**Fix.** The restart first waits for the connections that only their peer keeps busy, while all others continue. A connection that transfers a byte joins the drain. One that
transfers none for 15 s is closed, as before.

**Cost.** Such a restart can take 30 s, and any other 10 ms more, in which IO continues.

**Not fixed.** A client that stalls only during the drain, continues very slowly, or also has a running request, still holds the others.

**Test.** `test_request_beside_a_stalled_nvme_host_ends_within_its_timeout` in `tests/cluster/frontend/test_held_requests.py`, which was an expected failure.
