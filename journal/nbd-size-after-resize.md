# An NBD connection after a resize got the old size

**Found by** a tester, which is a model.

**Symptom.** In a loop of resizes, 13 of 20 connections got the old size, and kept it.

**Cause.** The handshake used the node's cached size, and the manager sends a node at most ten updates a second.

**Fix.** The handshake asks the manager, for at most 0.5 s.

**Test.** `tests/cluster/test_nbd_resize.py`.

**Cost.** One round trip to the manager for each connection; concurrent ones share it.
