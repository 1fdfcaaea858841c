# An addition took effect after its fence

## Symptom

A tester, which is a model, found it in release 1.2.0. `volume fence` succeeded, and a third node read the counter twice. When a paused node
continued, the counter rose by the addend of the fenced node, which had exited.

## Cause

The lock owner gave the addends of all queued `ALLOW_GAPS` requests to the lock holder, which wrote them under its own attachment. Targets check only
the writer's attachment, so the fence of a member stopped nothing. The manual listed this as a property of the flag.

## Fix

The node combines, in `AdditionBatches`: one addition of a thread locks the block, and also applies those of that thread which waited before its
lock request and still wait. A write therefore carries the effects of one attachment only. For
[nodes of 1.2.0](additions-of-previous-nodes.md), the owner combines only the requests of one attachment and connection.

## What failed

- The first form, in the local block lock, [lost additions](addition-after-reset.md) and [collapsed after an outage](additions-after-outage.md).
- Delaying the fence until each batch with that member has ended is unsound: a restarted owner forgets the batch, and L4 completes the write through
  the mirror's lock.
- Combining only one attachment's requests on the target leaves [the addition that outlasts its error](addition-after-error.md).
- The first test paused the other nodes after a varying number of lock requests, and passed without the fix at all 12 points. It paused the current
  holder too, so no paused node ever got a grant.

## Test

`AbandonedAdditionTest.AdditionHasNoEffectAfterItsFence` read 111 instead of 11.

## Cost

Different nodes, and different queues of one node, no longer share a write. With one request each they are as fast as exact additions.
With
64 such nodes, `append_benchmark` gave 1,158 to 1,663 appends per second on a busy machine, and 1,224 to 1,439 with exact additions; release 1.2.0 had six
times the exact rate. Targets of 1.2.0 keep the defect for nodes of 1.2.0 until they are upgraded.
