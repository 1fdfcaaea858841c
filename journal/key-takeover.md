# A key takeover left the old process attached

## Symptom

A tester, which is a model, found it. After a peer had preempted a node, or with an unchanged key, the documented
takeover succeeded and the node's old process then overwrote the new one's data.

## Cause

A replacement fenced older attachments only if the node was registered with another key. An attachment remembered only
the first key that it had lost.

## Fix

Every successful replacement fences the node's older writable attachments. A preemption matches any of the keys that an
attachment has lost, and every key once it has lost eight.

## Rejected

Fencing on every preemption would end a node's other attachments whenever it preempts a peer.

## Test

`tests/cluster/test_reservations.py`: `test_replacing_the_key_fences_the_old_process` and
`test_preempting_the_last_of_several_lost_keys_fences_the_old_process`. The simulator's takeover now also uses an equal
key and an unregistered node.

## Cost

Replacing a key by itself now fences. A library scenario asserted the opposite, and now asserts the fence.
