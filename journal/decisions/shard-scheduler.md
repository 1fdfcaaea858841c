# The shard's scheduler

## Problem

Nothing bounded or ranked the work of a shard's loop. An iteration read every ready socket, up to 256 KiB each, before its first commit.

- Offered twice its peak, a shard delivered a fifth to a half of it. Beyond the drive's window of 4 MiB each write was copied to the heap, entered three maps and
  lost its batch, so it cost 50 to 90 µs instead of 11, and the next iteration read even more.
- One node at depth 256 took the p99 of 1,199 light nodes from 0.2 to between 3 and 26 ms. Two other nodes' 1 MiB reads took a depth-1 writer from 98 µs to 2.4 ms.
- On modelled NVMe, the backlog at the start of a rebuild never drained.

### Why the log fell behind on modelled NVMe

On a drive that completes later, the store advances by a fixed amount per iteration, however long that is. By reading: a commit takes two iterations and holds at most
one zone. Stamping the next log zone takes two per 32 KiB. A checkpoint takes one or two per 16 pages, and at most 80 µs of work. On tmpfs the IO completes
within the iteration, which hid this. So longer iterations slowed the checkpoint, which throttled the writes, which then took the expensive path and made the iterations
longer. In the run below, 1.3.0's destination waited for log space in nearly every sample of 32 s.

A limit on the bytes per iteration did not cure it in the prototype: the shard still read faster than a throttled store admits. The shard has to stop reading.

## Options

| Option | Result |
|---|---|
| Prototype: 512 KiB per iteration | tmpfs at four times the closed-loop rate: 89k instead of 20k writes/s. Modelled NVMe: the backlog lasted 14 to over 100 s. |
| Prototype: a connection above 1 MB/s is read in idle iterations | 385 to 471 µs beside a hot node, 0.4 to 15 ms beside a hot volume. The fixed rate demotes a depth-1 writer, which has 20 MB/s per shard. |
| Prototype: one step of 32 KiB per iteration for large messages | 238 µs beside others' writes, 188 beside their reads. It does nothing for many small writes. |
| Parse each request, and park the connection if its drive is behind | Not built: the rest of the read stays on the heap, for each of 1,200 connections. |
| Fair queuing of connections, two classes, and a pause by the drives of a connection's last requests (chosen) | One mechanism for all three. [The manual](../../docs/internals/scheduler.md) describes it. |

`FairQueue` stays for slow drives: a pause there would make the other drives of the shard wait for tens of milliseconds at a time. The two share one cost formula.

## Steps

One run each, on 32-core AMD EPYC VMs whose speed drifted by up to 1.5 times, so small differences mean nothing. B29 is on tmpfs: the light nodes' p99 in µs, and the hot rate.

| Variant | Hot node | Hot volume |
|---|---|---|
| 1.3.0, two runs | 4,129, 75k; 25,690, 50k | 14,942, 35k; 10,748, 34k |
| Reads of 68 KiB; new events postpone a round once | 754, 58k | 836, 40k |
| The same, and events never postpone it | 1,147, 48k | 967, 40k |
| The same as the second, with reads of 34 KB | 590, 47k | **8,651**, 41k |
| The same as the second, with a burst of 48 KiB and a quarter of the idle credit | 967, 54k | **10,224**, 43k |
| Events postpone a round until its share is due; reads of 34 KiB; a volume's flows count in both classes | 541, 37k | **2,687**, 32k |
| The same with steps of 16 KiB | 541, 34k | **8,389**, 23k |

The final version has reads of 68 KiB, since the shorter ones cost the hot node a third of its rate and did not lower the tail much.

| Change by itself, modelled NVMe, on a disturbed host | Drain of a 3 s stall | Goodput at 184,000 offered | Writes per commit |
|---|---|---|---|
| All | 4.0 s | 68k | 26 |
| Without the pause for drives | Over 6.7 s, at 2k to 20k writes/s | 63k | 19 |
| Without long rounds for 256 bulk flows | 3.2 s | 68k | 10 |

The pause is what drains a backlog. The long rounds gave larger commits, but no measurable goodput.

| Rebuild of 11 GB under 20,000 writes/s per shard, modelled NVMe, one run each | 1.3.0 | Scheduler |
|---|---|---|
| Backlog of the first connections | Never drained: p99 of 6 to 8 s until the load ended, and IO reached its timeout | 4 s, no error |
| Waits for log space | All 32 s | The first 4.4 s |
| Duration of the rebuild | 36 s | 26 s |

The p99 of the later seconds was 2 to 29 ms, on a host that took 31 s of CPU time, so the 2 ms of a rebuild are not reached.

### Drive size

| 184,000 writes/s offered for 5 to 7 s, one run each | Drives of 1,300 MiB | Of 10 GiB |
|---|---|---|
| tmpfs: goodput; CPU per write | 74k; 13.9 µs | 135k; 7.5 µs |
| Modelled NVMe | 69k; 14.6 µs | 147k; 6.8 µs |

So the small drives halve the goodput, but are not the cause of the outage above. Their write window (C7) is 32 blocks per node, which a backlog of 1 s exceeds. Each
write then first reserves space on both replicas. They also checkpoint far more often, and each checkpoint stores the unsettled versions of the backlog. The tree of
reservations took about 7% of one profile, and is now a hash table. That change was not timed by itself.

## Wrong guesses

- **That fair queuing alone handles a shared volume.** Its 64 writers arrive in waves, between which the shard is idle or serves the other target's tokens. Each had regained
  its burst, so the whole wave entered the latency class, and the result was either 0.8 or 9 ms. A weight by volume did not end that. Demoting a flow that finds two others of its volume waiting is the third attempt.
- **That virtual time can follow any bulk flow.** The bulk class has a minimum share, so it gave credit to flows that saturated the latency class. A unit test found it.
- **That any small request should shorten the rounds.** A lone node at depth 64 then shortened its own: B3 fell from 699k to 584k. A recently demoted flow no longer counts.
- **That a count of iterations bounds the wait of a round.** Iterations with other work can be long, so the wait is also bounded by 320 µs.
- **That a flow demoted for its volume is heavy.** A small writer beside a bulk reader of the same volume then stopped shortening the rounds. `SocketBacklogTest` found it.

## What stands in the way

[The manual](../../docs/reference/performance.md#overload-and-mixed-io) has the alternating runs, of `fe5e2564`, which precedes the last fix above. [Where the time goes](../checks/time-under-overload.md) has the limits.
In those runs B3 unstriped had 566k (463k to 624k) against 499k (493k to 515k) at depth 15, and 614k (507k to 699k) against 589k (538k to 589k) at depth 64, for 1 s each. B4 was not run.

- **B29.** The light nodes alone have a p99 of 190 to 490 µs, and a write waits for a round on each of two shards. Rounds of 16 and 32 KiB both gave 541 µs, so something else sets the rest. The
  slices of a checkpoint that is behind are a candidate, not traced. The hot volume keeps 60% of its rate, probably because its tokens and writes now come in rounds of a few requests.
- **B17 on modelled NVMe.** A write needs three iterations there, and each can wait for a round.
- **B30** ran only in single runs of earlier versions, for 5 to 7 s instead of 60, mostly on disturbed hosts. Goodput at 184,000 offered was 54k to 75k, against 87k at 90,000 offered on tmpfs: 0.62 to 0.85. The stall drained in
  1.6 to 5.0 s, never with a timeout. Its first 0.5 s are mostly lost: the stall changes the epoch, the queued writes are refused and sent again, and the profile shows TLS handshakes.

## Not done

A rebuild still passes its five waits, and the shard schedules no work in the background class. Its grants and a checkpoint's slices use the low-priority queue, which now also gets one
turn in each round.
