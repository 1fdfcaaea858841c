# Two failures of resends had only a simulator seed

**Found by** the simulator. **Not fixed.** Each now has a directed expected failure, which a model derived from the code and the description of the seed.

| Seed | Cause | Why it stays | Test |
|---|---|---|---|
| 100004013613, which still fails | A write's record counts each attachment in the node's volume state as a reader and a writer, also one whose detach the node has yet to learn of. | The node cannot tell later whether that detach preceded the write. | `tests/cluster/frontend/test_resend_after_peer_detach.py` |
| 100083002435, which no longer reaches it | The attempts of an NBD request share a timeout, and are matched by range and data. The first of several equal resends gets the oldest history. | A client may change its cookies, so nothing identifies a request. | `KnownIssueOfEqualRequests` |
