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

## Rejected

Returning at any timeout: the node cannot tell a dead leader from one that has decided and is still committing, so a
short timeout would be followed by the fence. That remains possible for a leader that takes over 20 s from its decision
to the commit and keeps its term.

## Test

`tests/unit/client/preemption_timeout_test.cpp`, and `ExpiredPreemptionFencesNobody` in
`tests/unit/manager/node_claim_test.cpp`.

## Cost

One more round trip. A timeout below 25 s is exceeded if all managers become unreachable within that one request. The
audit entry now records the preemption, and not the result of the attach.
