# Calls that never returned in the simulator

## Problem

At commit 2dfe9f3, 11 of 300,000 seeds failed with "a request, attach or detach of a client does not return": 115016622,
117005702, 117008755 and 119005306, and with `--destroy-data` 100005926, 102007978, 102010654, 102015538, 106007672, 107012376
and 108000715.

The first guess was a confirmed preemption, which waits for its cancellation. Only one of the traces has such a wait. All 11 have
the same cause: a destroyed target leaves a volume that cannot be served, and a Linux NBD host has several connections and a
request timeout of 1 s. The daemon would fail the request after its IO timeout, but the host closes the connection first and
resends, once a second and without limit.

## Options

| Option | Result |
|---|---|
| Let a resend inherit the deadline of its first transmission | Rejected by argument. NBD does not identify a resend, so a new request could fail early, and a host that asked for retries would get errors. |
| Do not wait for the clients until the target is replaced | Used in 208e237. It also stopped checking that every other call returns while a volume is unavailable. |
| End the short timeout with the other faults | Rejected: it would hide a resend loop in a healthy cluster, like the one that an IOPS limit once caused. |
| Raise the hosts' timeout to Linux's default of 30 s only for that wait | Chosen. Every request must be answered by the daemon, and the 11 seeds pass. |

That timeout is now 10 s, the bound of G5, so a later reply starts a resend loop and fails the seed.

## Four failures at commit a24dcda

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 200001824 with `--destroy-data` | An attach did not return in 600 s. | This time it was the preemption. A new leader without a majority refused each cancellation until an operator came. | A leader's refusal ends the call, since that leader has executed nothing. The cancellation continues in the background. |
| 229013670 | Heap corruption, reported in a target. | Valgrind pointed to the manager instead. An abandoned epoch left a group charged to the proposed drives, and a rebalance wrote through the end iterator of its search for the source. | Abandoning an epoch recomputes the charges, and a move no longer searches them. |
| 209011531 with `--destroy-data` | Old data after a salvage. | A lost block took the highest version of the sources, here 0. A second drive of one target was no source, rejoined, and a fence repaired the block from its old version. | A lost block orders above all earlier tokens. An exclusive attachment renews its token after a salvage. |
| 218023379 | `detach` succeeded before the fence. | A manager without metadata refused the resume of an export. The daemon then had no attachment to detach. | A resume waits for a leader that can decide, as it does while none is reachable. |

## Two failures at commit 46588aa

**Seed 502030321 with `--destroy-data`** looked like the preemption again, and its trace has such a wait, which ended. The call that
did not end was the start of a daemon, which resumes an export for up to 24 h. The simulated operator had seen an available cluster
just before a merge found a damaged map page, and so never ran `confirm-drives`. It now looks again if the clients are not idle
after 10 s. A weakness of the product remains: that daemon opens no socket for its other exports meanwhile. Opening them earlier
needs a way to hold the connections of the waiting export, which a host must not take as deleted.

**Seed 527029425** reported a fence while both replicas were down. The metadata had been restored to before the attach, and an
attach needs no vote, so the three other targets verified it. `volume fence` found no attachment and no running fence, and succeeded.
A conflicting attach, a detach and a refused resume had the same gap.

| Option | Result |
|---|---|
| An attach waits for a majority | Rejected by argument: every attach would write to all targets. |
| Start a real fence if the node has no attachment | It does not cover the attach. |
| Every wait for a fence also waits until the volume has served in this term | Chosen. The replicas then prove the metadata stale. The price: after a leader change, a volume with an unavailable group accepts only read-only attachments, as it already did after any detach. |

## A busy loop

At commit 194a995, seed 118 took 4.7 s of CPU against a mean of 0.04 s. A node repeated the release of an attachment without a delay,
and a manager with stale metadata refuses at once: a request every 30 µs. It now waits 1 s. No check saw this; only the run time did.

## A recorder that stayed silent

`test_stale_writes_are_refused_by_restarted_targets_without_a_manager[shared]` timed out once at commit 015f361: the resumed recorder
logged no fence. The cause is unknown. Reading the pause clock, the event loop and the fence path found nothing, and 120 recorders that were
paused under load in the same situation all logged their fence. The test now reports a recorder that has exited.
At commit 5271585 the test passed 12 of 12 runs, four at a time, at a load average near 100 on 32 cores. Every path of the recorder
that fences an attachment logs it, so the remaining guesses are an exit, or a log line lost on a full `/dev/shm`.
