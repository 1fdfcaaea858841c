# A preempting attach ignored its timeout

## Symptom

A tester, which is a model, found it. The manager died during the fence, and `attach --preempt` was still running after
66 s.

## Cause

A failed attach must preempt nobody afterwards, so the node waited without a deadline until a manager had cancelled the
request.

## Fix

The manager replies as soon as the preemption is committed, and the node then waits for the fence under its ordinary
timeout. The confirming request also expires after 5 s on the leader's clock. If it gets no reply, the node waits for a
cancellation only until 25 s after sending it.

A second tester, also a model, froze the manager's file system for 32 s. The attach failed, and the stalled commit then fenced the holder.
The first request had been answered without a write. It now waits for one, so a stalled store never gets the second. That one also expires
at the attach's timeout, if that is earlier.

## Not fixed

If the manager becomes unreachable, or its store stalls, within the one round trip of the second request, the call outlasts its timeout by
up to 20 s, and a longer stall is followed by the fence. The error says so. The node cannot tell a leader that never got the request from one
that has decided and is still committing, and no store can withdraw a commit at a deadline. An error at the timeout is wrong in the second
history, and a wait has no bound in the first. A further round trip only moves the last message.

A fence that the targets refuse after a deadline, and that the manager then undoes, does not serve either, and was not built. Whatever the protocol, take the
node's last message before the fence becomes irrevocable at a target, and cut the node off after it. In one history that message is lost, and the holder stays. In the
other it arrives, and the holder is fenced although the attach cannot succeed. The node has the same records in both, so at a deadline it can only report an unknown
outcome, as it does. With deadlines at the targets, one replica can also accept the fence and its mirror refuse it. An undo would then revive a holder that has been
told of its fence, and a completion fences it after the error.

So a bounded call and a certain outcome exclude each other. The extra wait makes the outcome certain for every stall below 20 s.

## Test

`tests/unit/client/preemption_timeout_test.cpp`, `StalledStoreTest`, and `ExpiredPreemptionFencesNobody` in
`tests/unit/manager/node_claim_test.cpp`. `tests/unit/client/failed_attach_test.cpp` has the two expected failures.

## Cost

One more round trip and commit. The audit entry now records the preemption, and not the result of the attach.
