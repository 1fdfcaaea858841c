# Writes conflicted although no reservation existed

## Symptom

A tester, which is a model, found it. After quick rounds of acquire and release, most writes of another node failed. A
node that reached no manager failed all writes.

## Cause

A node learned its access generation only from a rate-limited delta, for which the command did not wait.

## Fix

A delta that changes a node's access is sent at once, and the command waits until the nodes that may write have
confirmed it. Targets return the access in each conflict and each probe reply, so keepalives deliver it too.

## Rejected

Repeating the refused write under the new generation is the stale write. Keeping the generation at an acquire lets a
paused node overwrite the holder.

## Test

`tests/cluster/test_reservations.py`: `test_write_after_a_release_succeeds` and
`test_node_that_reaches_no_manager_writes_after_a_release`.

## Cost

One round trip in such a command, or up to 2 s if a node has just become silent. A preemption does not wait for its
victim. The first write of a node that reaches no manager still conflicts if it precedes the next keepalive: it cannot
be told from a write that was delayed since before the reservation.
