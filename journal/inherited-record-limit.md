# Each replacement of an export failed at the record limit

**Found by** a tester, which is a model.

**Symptom.** After the limit had failed an NBD export, every later export of that volume on the node failed at its first write.

**Cause.** An export inherited all NBD records while the empty name could select it, even if no client had ever used that name.

**Fix.** An export that is over the limit, or whose permanent record has failed a write, gives up its name. Records pass on only if an earlier
client can reach the next export by a name that it has used. At first that held only in those two cases, and the simulator then found a failed discard in
the renamed successor of a fenced export.

**Test.** `test_export_that_no_earlier_client_can_reach_inherits_no_record` in `tests/cluster/test_resend_evidence.py`.

**Cost.** None.
