# The tail of B4, and the last bottleneck of B3

## Problem

B4's p99 was 410 µs against a goal of 300, and had not been profiled at full size. The suspects were checkpoint slices, client threads that serve
75 nodes each, the polling backoff, settle messages and timers.

## Method

[A patch](../../experiments/deployment-tail/README.md) times every task, and switches between variants every 0.6 s within one run. A variant's figure is the
median p99 of its intervals of 0.2 s, which is lower than the p99 of a whole run. The machine was a 32-core AMD EPYC VM. Two runs in which its cores waited
71 and 121 s for the host are omitted: every variant had 0.3 to 5 ms. Beside those, `open_loop_floor`, which has no storage logic, had a p99 of 1.6 and 7.9 ms,
and 221 µs on a quiet host.

## Where the time goes

| One target shard, 20,000 replica writes/s | Per second | Mean, µs | Share of the time |
|---|---|---|---|
| Send of a reply, which on loopback includes the client's TCP input | 20,500 | 11 | 23% |
| Receive, decryption, admission, index and settle | 20,600 | 10 | 21% |
| Commit: two `pwrite` calls | 17,500 | 6 | 11% |
| Checkpoint slices, with their transfers | 2,200 | 20 | 4% |
| Kernel interruptions, at the rate of the timer tick | 250 | 60 | 1.5% |
| Search for unsettled blocks | 600 | 12 | 0.7% |
| Start of a checkpoint | 3 | 330 | 0.1% |
| Heartbeat | 5 | 140 | 0.07% |

**The tail is queueing in the target shards, which are 53 to 79% busy.** No single task causes it. Iterations of over 200 µs take 1.2% of a shard's time, and
85% of that is ordinary receives, commits and sends. A run whose shards were 53 to 67% busy had 291 to 352 µs, one with 62 to 73% had 377 to 426, and one with
65 to 79% had 446 to 680, without the trace and `serial, 30`. The busy shares include the trace's own cost. Client threads are 22 to 29% busy. A late submission explains under 4% of the writes over 300 µs, and shared volumes under 9%.

In a profile on an Intel VM, 13 of a shard's 28 µs per write were system calls. No function of Twinblock took more than 0.7 µs.

## Attempts

| Variant | p99, µs, in three runs | Verdict |
|---|---|---|
| Unchanged | 352; 377; 487 | |
| The same with the trace | 324; 549; 606 | |
| `serial, 4` or `8`: answer each connection before reading the next, if at most so many are ready | 295; 414; 565 | No gain |
| `serial, 30`, with the next row's changes | not run; 573; 647 | Worse |
| Process a write's settle message, and search for unsettled blocks, at low priority | not run; 397; 446 | No gain |
| Poll before each transfer of a checkpoint | 295; 418; 680 | No gain |
| Yield every 500 µs, more `pause` instructions, and in the last two runs a spin limit of 20 ms | 315; 418; 631 | No gain |
| One core for each thread | 295; 426; 487 | No gain |

In the last two runs, the trace and the last three rows include `serial, 8` and the low priority, which together had 414 and 598 µs.

- Wrong guess: that answering in arrival order shortens the tail, as it does in a queue with a fixed service time. A batch shares its commits, and so
  drains a backlog faster. With `serial, 8` a shard made 19,900 commits per second instead of 16,000 to 17,500.
- Wrong guess: that the first run had shown gains. Variants that do nearly nothing, such as the trace, differed from the control by as much.
- Not tried: a sixth shard for each target, which B4 does not allow, and fewer connections. The timer tick probably runs TCP's expired delayed-ACK timers.

## B3

Unstriped at depth 26, the client threads are 89 to 95% busy and the shards 65 to 86%. **The last bottleneck is the client thread.** In a profile on an Intel VM, 2.7 of its
6.1 µs per write were system calls, mostly sends, and 0.9 µs were AES-GCM. With 6 clients and 2 x 6 shards at depth 22, Twinblock did 577k IOPS with a p99
of 335 µs, and the roofline 749k with 247 µs, in one run each: **0.77 of the roofline** in the same layout. The roofline's best layout, 8 clients and 2 x 5 shards, did 1,066k
with 324 µs, of which that is 0.54.

| Change, by itself, in one rotating run | Thousand IOPS | p99, µs |
|---|---|---|
| One task for the writes of a receive (adopted) | 648 | 369 |
| Without it | 644 | 369 |
| Settle messages in sorted batches of 16 | 652 | 356 |
| At most 10 requests per send, instead of 15; at most 30 | 604; 632 | 397; 385 |
| No poll between flushes | 641 | 364 |

The write batches gained 4 to 14% without encryption. With it they save time only on the shards, which are not the limit.

With default striping a write takes about 3 sends. The guess was that more clients and fewer shards would batch better. They do, but the shards then saturate, and no such layout met 300 µs.

| Clients; shards per target | Depth | Thousand IOPS | p99, µs | Sends per write |
|---|---|---|---|---|
| 6; 6 | 6 | 252 | 295 | |
| 8; 5 | 4 | 211 | 385 | 3.3 |
| 10; 4 | 4 | 201 | 573 | 3.2 |
| 12; 3 | 4 | 170 | 606 | 2.9 |
| 14; 2 | 4 | 152 | 901 | 2.5 |

The last four rows include `serial, 8`, which cost the first layout 20 µs of p99. Batches of four settle messages changed nothing.
