# Pausing all writers for a snapshot

## Problem

A snapshot of several volumes must not have a write Y without a write X that was acknowledged before Y was issued, on any node. A live copy of two PostgreSQL
shards and their catalog had restored to a state that never existed. Clients write straight to the targets, so no server sees both writes. The rules are S6 to S9
in `docs/internals/cuts.md`. They came from a model of whole clusters; this entry is about their implementation. No command uses them yet.

## The gate

A node must stop its write chunks and know when none is running, also on queues whose threads it does not control. None of the rejected options was built.

| Option | Result |
|---|---|
| A message to each queue, and its answer | An idle queue is not polled, so it would fail every cut. |
| One atomic count for the attachment | Each write of each queue would move one cache line between cores, twice. |
| **A plain count for each thread, and an atomic flag that changes only between 0 and 1** | Chosen. A write loads one shared flag that nobody writes outside a hold. Only a node with queues has a barrier, and only for a thread's first and last running chunk. |
| Hold whole requests | A discard of a terabyte, or a rate-limited write, would have to finish first. |
| Hold a chunk after it has its slot in the chunk window | 16 held chunks would stop all large reads. It now gives the slot back, and its place in the congestion window. |
| Count a chunk before it has its slot | Every waiting request would add a chunk to the drain. |
| A timer on the node's thread ends the hold | Queues would stay held while that thread is blocked. The first waiter that reaches the end time ends it, under the mutex that a release also takes. |

The first version had a sequence number in place of the flag, so that a queue adopted the published state after each hold. The layer list then got a change count
of its own, which each operation checks, and the sequence went away.

A node keeps no state of an attempt outside the gates. Each step therefore repeats the list of attachments, which is about 12 bytes for each.

The cost of a write without a hold was not timed. It is one load, one increment and one decrement, and no further coroutine frame.

## The leader

- The hold and the release bypass the outbox. Through it, each would wait for a commit and for the rate limit of 100 ms on a node's deltas.
- The model publishes all layers in one step. With 30,000 volumes, that would be one commit and seconds of CPU time in which no failover runs. The leader changes 256
  volumes at a time. That opened a hole which the model does not have: a writer that attaches after the release, and before its volume's turn, would write
  the old layer. Blocking attaches for the whole phase would delay a failover by seconds, so such an attach publishes its volume's layer itself.
- Layers that an invalid cut or a former leader has left are completed for each volume alone. One attempt for all of them would let one stuck node pause all others, again and again.
- A fence during a hold cancels the attempt. A refused release would cost a layer, and a volume has only 64.

## Figures

`TWINBLOCK_SCALE=1 build/bin/manager_test --gtest_filter='ScaleTest.Snapshot*'`: 160 stub targets, 1,200 stub nodes, 30,000 volumes and 39,450 attachments. The store
takes 5 ms for a commit, and a message 50 µs. Three runs on an idle AMD EPYC. Virtual time has no CPU time in it, so the two add up on a real machine.

| Phase | One volume: virtual, CPU | All: virtual | All: leader's CPU | All: transactions |
|---|---|---|---|---|
| Prepare and store | 3 ms, 3 to 4 ms | 3.55 s | 2.4 to 2.7 s | 713 |
| Ping, and sending the hold | Under 1 ms | Under 1 ms | 18 to 24 ms | 0 |
| Confirmations, and sending the release | Under 1 ms | Under 1 ms | 24 to 31 ms | 0 |
| Publish, fence, add the snapshot | 23 ms, 4 to 5 ms | 8.94 s | 6.3 to 7.4 s | 1,767 |

| | Goal | Sum |
|---|---|---|
| Pause of one volume | 10 ms | 0.3 ms virtual, and under 1 ms of CPU |
| Pause of all | 500 ms | At most 55 ms, which includes the CPU time of the ping |
| All are stored | 60 s | 21 to 23 s |

These are lower bounds for a real cluster. They omit TLS and system calls for 4,800 messages in the pause, etcd's client, the targets' work for about 480,000 fence
repairs, and the slowest running write, which the pause also waits for. The pause could be no shorter than that write and one round trip.

## The checker

Each block of a snapshot enters the history as a read, which starts when the latest write that the snapshot has anywhere was issued. The existing search for a
linearization then does the rest. An earlier attempt had this idea, and two gaps. A discard leaves no write id, so a snapshot could have a later discard without
an earlier write. And a resent write (F5) may take effect once for the snapshot and once for the volume. Only writes that the caller names get that second effect.

## What the simulator found

No seed had a wrong snapshot. On the merged code, 3,318 seeds with the fault `snapshot` among others passed, 414 of them with `--queues`, and so did 921 with the default
faults. Not every seed selects that fault. Without its rule, each of `s7_hold`, `s7_drain`, `s7_await_all_nodes`, `s7_await_fences`, `s7_attach_waits`, `s8_release_window`,
`s9_fence`, `s9_first_release` and `s9_validate` fails within 42 seeds.

Earlier runs corrected the new check twice. It read a snapshot during an epoch change, and now repeats that. It also expected readable blocks after the operator's
`accept_total_loss`, and now accepts a lost block, but no wrong one, in those runs.

## Wrong guesses

- **A prepared layer takes no write before its release.** A salvage marks the prepared layer's blocks as lost, which switches the replica, and through `kStaleLayer` its
  writers. The model that implemented the layers found this by reading. Confirmations now name the live layer. That misses a writer which has left before the hold, so a fence together
  with an epoch change also makes a cut invalid. Either alone is likely in a cut of 30,000 volumes. The simulator does not reach this case.
- **A group that does not serve refuses the cut.** No group serves during its own epoch change, so a cut in a healthy cluster failed because a copy had just completed. It now waits 5 s.
- **Omitting the wait for the fence of S9 would show at once.** The fence still ran, and was over before the first read. With no fence at all, it took 407 seeds, because
  the workload's readers repaired the half-written blocks. Some cuts now run without readers.
- **The writers of an attempt are those in the record at its end.** The simulator's check assumed that, and reported a writer that had been held, released and then fenced.

## The audit of attaches

A node's first attach to a volume, an attach that fences another node, and the removal of another node's reservation key each leave an entry. An entry for
every attach would add 39,450 lines at each restart of the site. The record already lists the last 2,048 nodes that have had the volume, so "first" needs no new
state, and survives a failover. The entry is queued before the commit and awaited by nobody. A blocked log therefore delays nothing, and a crash of the manager can lose the last entries.
