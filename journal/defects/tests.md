# Defects: the test tools

## A write invoked after its fence explained a read

A tester, a model, compared `history check` with a brute-force checker. It passed this history: a write is acknowledged, a fence is
reported, the fenced attachment invokes a discard that fails, and a read returns zeros. A failed write likewise explained a false miscompare.

**Cause.** Only a write that an operation had named was tested for an empty interval. Zeros and miscompares name no write, so the
search could still append the failed one.

**Fix.** A failed write whose fence precedes its invocation is removed before the ambiguous observations are analyzed. It costs nothing.

**Tests.** `CheckerTest.Rejects*InvokedAfterItsFence`. The comparison with an exhaustive search had no fences;
`CheckerPropertyTest.AgreesWithExhaustiveSearchOnHistoriesWithAFence` adds 100,000 histories with one.

## The recorder overwrote an application's data

A tester, a model, recorded on a volume, let an application write 2 MiB behind the recorded blocks, and recorded again. Half of the
application's blocks were overwritten.

**Cause.** The check for foreign data accepted a volume after 256 sectors of recorders.

**Fix.** It reads every block that has data, in runs of up to 128 KiB.

**Cost.** The start of a recording takes time in proportion to the volume's data. An application that starts to write after the
check is still not noticed.

**Test.** `test_recorder_refuses_foreign_data_behind_recorded_data`.

## A recorder of the independent check missed its SIGTERM

**Symptom.** A developer, which is a model, saw the `resend` scenario fail: a recorder had not exited 120 s after SIGTERM.

**Cause.** The signal came just as the recorder had started its workers. Python runs a handler only in the main thread, which had begun a wait without a
timeout. With SIGTERM within 8 ms of the attach, 3 of 5,707 recorders continued their IO, and a second signal ended each.

**Wrong guess.** The library's new locks around `fork` and `exit` were the first suspect.

**Fix.** The main thread waits for 50 ms at a time. None of 18,493 recorders then missed the signal. That loop is no test of the repository.

**Cost.** The check's load, limits and assertions are unchanged.

## The history check was undecided after a long outage

**Found by** the simulator, with seed 9600091263.

**Symptom.** `undecided` for one block. About 60 operations had waited up to 7 s for the end of an outage, beside dozens of failed writes and partial discards.

**Cause.** All those operations overlap, and no search order decided them within its limit. The history is linearizable. Leaving out the failed writes was a wrong guess:
some of them explain observations.

**Fix.** Before its long search, the checker halves the longest duration again and again, by moving invocations later. That only adds constraints, so an order that it
then constructs is valid for the recorded history. A failure of that search proves nothing, and the long search follows.

**Test.** `CheckerTest.DecidesOperationsThatWaitedForTheEndOfAnOutage`.

**Cost.** Up to about 30 short searches for a block that the others have left undecided.

## The drive replacement test failed now and then

**Symptom.** A developer, which is a model, saw `test_all_drives_are_replaced_under_load_without_a_restart` fail in 2 of about 70 runs.
The one that was traced had the error "the outcome of the write is unknown: every replica lost its block lock".

**Cause.** The test ends by killing two of three targets under shared partial writes, and allowed no error. If both mirrors lose a
lock and another node then writes the block, L4 specifies that error. It is no regression: 80 kills of both mirrors at 12,000 IOPS
gave it both at 7ba0b0d and at bb9ad01, six times in all.

**Fix.** The test was wrong. It now accepts an IO error only for a write that was in progress between the kill and the restart, at most
one for each of the four request slots. Its load, timing, stall limit and history check are unchanged.

**Rejected.** Repeating the write in the client can apply it twice. Reporting success is sound only for a plain partial write that a full
write has superseded, so a compare-and-write would still fail. Avoiding the error needs locks that survive a restart.

**Cost.** The test accepts up to four errors. The product is unchanged.

## Calls that never returned in the simulator

### Problem

At commit 2dfe9f3, 11 of 300,000 seeds failed with "a request, attach or detach of a client does not return": 115016622,
117005702, 117008755 and 119005306, and with `--destroy-data` 100005926, 102007978, 102010654, 102015538, 106007672, 107012376
and 108000715.

The first guess was a confirmed preemption, which waits for its cancellation. Only one of the traces has such a wait. All 11 have
the same cause: a destroyed target leaves a volume that cannot be served, and a Linux NBD host has several connections and a
request timeout of 1 s. The daemon would fail the request after its IO timeout, but the host closes the connection first and
resends, once a second and without limit.

### Options

| Option | Result |
|---|---|
| Let a resend inherit the deadline of its first transmission | Rejected by argument. NBD does not identify a resend, so a new request could fail early, and a host that asked for retries would get errors. |
| Do not wait for the clients until the target is replaced | Used in 208e237. It also stopped checking that every other call returns while a volume is unavailable. |
| End the short timeout with the other faults | Rejected: it would hide a resend loop in a healthy cluster, like the one that an IOPS limit once caused. |
| Raise the hosts' timeout to Linux's default of 30 s only for that wait | Chosen. Every request must be answered by the daemon, and the 11 seeds pass. |

That timeout is now 10 s, the bound of G5, so a later reply starts a resend loop and fails the seed.

### Four failures at commit a24dcda

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 200001824 with `--destroy-data` | An attach did not return in 600 s. | This time it was the preemption. A new leader without a majority refused each cancellation until an operator came. | A leader's refusal ends the call, since that leader has executed nothing. The cancellation continues in the background. |
| 229013670 | Heap corruption, reported in a target. | Valgrind pointed to the manager instead. An abandoned epoch left a group charged to the proposed drives, and a rebalance wrote through the end iterator of its search for the source. | Abandoning an epoch recomputes the charges, and a move no longer searches them. |
| 209011531 with `--destroy-data` | Old data after a salvage. | A lost block took the highest version of the sources, here 0. A second drive of one target was no source, rejoined, and a fence repaired the block from its old version. | A lost block orders above all earlier tokens. An exclusive attachment renews its token after a salvage. |
| 218023379 | `detach` succeeded before the fence. | A manager without metadata refused the resume of an export. The daemon then had no attachment to detach. | A resume waits for a leader that can decide, as it does while none is reachable. |

### Two failures at commit 46588aa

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

### A busy loop

At commit 194a995, seed 118 took 4.7 s of CPU against a mean of 0.04 s. A node repeated the release of an attachment without a delay,
and a manager with stale metadata refuses at once: a request every 30 µs. It now waits 1 s. No check saw this; only the run time did.

### A recorder that stayed silent

`test_stale_writes_are_refused_by_restarted_targets_without_a_manager[shared]` timed out once at commit 015f361: the resumed recorder
logged no fence. The cause is unknown. Reading the pause clock, the event loop and the fence path found nothing, and 120 recorders that were
paused under load in the same situation all logged their fence. The test now reports a recorder that has exited.
At commit 5271585 the test passed 12 of 12 runs, four at a time, at a load average near 100 on 32 cores. Every path of the recorder
that fences an attachment logs it, so the remaining guesses are an exit, or a log line lost on a full `/dev/shm`.
