# Revoking the block lock of a stopped node

## Problem

A node that was killed or paused while it held a block lock stalled every other writer of the block for 5 s, and was then fenced. That fence also
made a longer fence timeout useless for a node with a partial write in flight.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How a lock ends | At the install of an epoch, which L4 already handles | Within an epoch. Two clients can then each keep one replica's lock, and both complete by L4. A prototype's model failed 597 of 40,000 runs that way, and none of 400,000 with epochs. |
| Who decides | The manager, which names the holders in the install | Each replica, for every blocking lock that is 1 s old, as first designed. A frozen mirror makes the lock of a healthy holder that old, so one target failure could fail its update. Queued requests block only on the owner, so the mirror would also need a second epoch. |
| A node that takes the lock again and again | One revocation per group until the manager hears from it, and then the fence after 5 s | A fence at the third revocation in a minute. It would fence a node for three pauses of 1.2 s, which were harmless before. |
| The holder's update | Replicas remember whether a revoked lock had a write. | L4 alone. Another node has nearly always written since, so each pause of 1.2 s under a contended lock would be an IO error. |
| A write that only some replicas stored | L4's error | Completing it. On a full drive the next holder may have built on the lower version (C6). |
| Locks that block nobody | They are revoked too. | Keeping them needs an exception from the fence after 5 s, and more state. |

The pause threshold follows from the node's ping interval of 1 s. A stall of 0.2 s would need the manager to probe the holder.

## Figures

On a busy machine, with drives on tmpfs. `pytest -rP tests/cluster/client/test_stopped_lock_holder.py` prints them, and
`TWINBLOCK_TEST_CUT_SECONDS=60` sets the outage.

| Event | Before | Now |
|---|---|---|
| The holder is killed: stall of another writer, 6 runs | 5 s | 5 to 16 ms |
| The holder is paused, 6 runs | 5 s | 1.07 to 1.18 s |
| A cut of 60 s ends, with a fence timeout of 5 minutes: until the holder's write completes, 1 run | Fenced | 0.45 s |

## A wrong guess

Random pauses were expected to test the holder's return. In 400 seeds with 816 revocations, only 3 holders had to ask about a stored write, because
a paused node finds its replies in the socket. The fault now also resets the connections after the write: 234 in 600 seeds.
