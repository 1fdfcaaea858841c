# Each replacement of an export failed at the record limit

**Found by** a tester, which is a model.

**Symptom.** After the limit had failed an NBD export, every later export of that volume on the node failed at its first write.

**Cause.** An export inherited all NBD records while the empty name could select it, even if no client had ever used that name.

**Fix.** An export that is over the limit, or whose permanent record has failed a write, gives up its name. Records pass on only if an earlier
client can reach the next export by a name that it has used. At first that held only in those two cases, and the simulator then found a failed discard in
the renamed successor of a fenced export.

That assumed that every client with records had left a restriction of its name. nbdkit leaves records and disconnects properly. Another tester, also a model,
selected a renamed export by the empty name: the detach deleted the records, and the resend replaced another node's write. The daemon now saves which volumes
have records that the empty name may reach, until those records are gone. A restriction of that name was rejected, because a clean run of nbdkit would take it
from all other volumes.

At first a restriction of the empty name kept all records too. A third tester showed that one fio run by that name then made refusals outlast every new attach. Now only
the saved list counts (`test_earlier_client_of_the_empty_name_keeps_no_record_of_a_named_client`).

**Test.** `test_export_that_no_earlier_client_can_reach_inherits_no_record` in `tests/cluster/test_resend_evidence.py`, and
`test_resend_by_the_empty_name_replaces_no_write_after_a_renamed_export`.

**Cost.** Two optional fields of the saved state.
