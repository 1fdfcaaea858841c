# Waiting and batching

**Problem.** Waking a thread on this VM takes 40 to 60 µs and about 30 µs of CPU, and a send costs 6 µs whatever it
carries. One default has to serve dedicated cores and hundreds of nodes on one machine.

The setup is that of [io-submission.md](io-submission.md).

## Polling against sleeping

One exploratory run each, at the first complete commit:

| `TWINBLOCK_POLLING` | Depth-1 p50 / p99, µs | Cores at depth 1 | B1, thousand IOPS per core |
|---|---|---|---|
| `never` | 123 / 221 | 1.2 | 43 |
| `adaptive` | 31 / 94 | 4.9 | 36 to 39 |
| `always` | 29 / 66 | 6.0 | 38 |

Polling is worth a factor of four in latency. Sleeping saves little at depth 32, because the idle periods are about as
short as a wake-up. The loop spins on the ring's flags, without a system call, while its mean idle period is under 300 µs,
and yields every 5 µs in case the thread that it waits for shares its core.

- The spin limit was 200 µs at first. NBD's p99 at 20,000 writes/s suggested that gaps between bursts put every loop to
  sleep, so it became 1 ms. By itself that gained nothing: 913 (586 to 1,335) against 897 (856 to 938) µs.
- The first backoff stopped spinning after 2 ms of preemption, whatever the machine's load. But this kernel packs sleeping
  threads onto few cores (B1 then runs on 3 cores at a third of the rate, and so does `mirror_floor`), and moves only
  threads that stay runnable. The loop now persists for 25 ms if the machine has spare cores.
- With more runnable threads than cores, one client at depth 32 gave 34k to 51k IOPS per core with `adaptive`, 38k to 48k
  with `never`, and 8k to 34k with `always` (single runs at three levels of competing load).
- Later changes to the backoff are in [deployment-latency.md](deployment-latency.md). The limit of the mean idle period rose
  from 300 to 800 µs, because 8 targets at depth 1 had a second stable state: asleep, each saw a request only every 550 to
  600 µs, and so stayed asleep at 270 µs per shared write.

## When to flush

Sockets and commits flush when the run queue is empty. In B1's first profile, sends still took 8.3 of 24 µs per write:
each batch of replies from one target made the client send one or two requests to all four.

| Change, each by itself | B1, thousand IOPS per core | p99, µs |
|---|---|---|
| Flush when idle | 47.2 (44.2 to 50.1) | 1,147 (1,081 to 1,278) |
| Hold a flush until the peer's next bytes, at most 50 µs | 49.7 (45.8 to 52.2) | 1,081 (967 to 1,114) |
| The same, at most 200 µs (chosen) | 50.8 (50.2 to 51.4) | 934 (852 to 967) |
| The same, never polling | 52.7 (47.0 to 53.3) | 868 (836 to 1,311) |

The hold applies only with four or more requests outstanding on the connection, so shallow queues never wait.

The targets were then the bottleneck, and the clients spun for half their time. A client that is holding output behind
eight or more requests now sleeps for 40 µs, ignoring events, and handles the replies together. On a busy machine, in three
alternating runs, B1 went from 46.6 (41.9 to 47.8) to 53.4 (52.0 to 57.1) thousand IOPS per core. A sleep of 100 µs was
no better. Without a further condition the sleep cost a single client at depth 32 about 10% (170k to 152k IOPS), because
that client is itself the bottleneck; it now requires the loop to be idle for a third of its time. Whether that removed
the whole loss is not established: 150k and 166k against 188k and 190k in the two undisturbed pairs, although the client
no longer slept in one of them.

## With cheap encryption

B3's unstriped layout at depth 15: three runs of 1 s on an idle 32-core AMD EPYC VM. Each row includes those above it, and ran after them.

| Change | Thousand IOPS | p99, µs | The prototype's gain |
|---|---|---|---|
| [Own record layer](record-encryption.md) | 446 (390 to 481) | 320 (303 to 352) | |
| No held flush, and no sleep of 40 µs | 467 (414 to 509) | 311 (287 to 328) | 5.5%, and 18% of p99 |
| Backoff from the thread's own waits | 453 (452 to 532) | 311 (258 to 311) | 25%, only with load on other cores |
| Checksum changes | 437 (433 to 464) | 311 (295 to 320) | 2.8% |
| Send a batch at half of the pipeline | 520 (502 to 535) | 270 (270 to 270) | 3% |

Only the last change is outside the ranges. With one batch, client and target took turns, and each was idle for half of the time.

| Depth 24 | Thousand IOPS | p99, µs |
|---|---|---|
| One batch | 579 (558 to 660) | 401 |
| Two batches (chosen) | 645 (622 to 669) | 336 |
| Three batches | 588 (545 to 589) | 377 |
| Two, without polls between flushes | 591 (538 to 627) | 360 |

The backoff used to compare the machine's runnable threads with the loop's affinity mask, so load on other cores stopped the polling.
Now a loop tolerates 25 ms in its run queue, in which the kernel can move it to a free core. After two such waits it gives way after 3 ms,
and tries the long wait again every 5 s. The idle VM cannot show that gain.

## Distance to the roofline

The roofline is a program with the same sockets, AES-GCM and CRC32C, but no index, versions or fencing. It ran in the same three rounds.
These figures precede the log without a watermark, the deferred merges and the usage counters.

| | Before these changes | After | Roofline |
|---|---|---|---|
| B3's layout, thousand IOPS at p99 in µs | 279 at 606 | 520 at 270 | 961 (929 to 969) at 289 |
| B4's load on volumes of 1 MiB: p50, µs | 217 (217 to 234) | 107 (104 to 115) | 54 (46 to 59) |
| Its p99, µs | 1,278 (1,212 to 1,442) | 786 (655 to 1,704) | 147 (125 to 225) |

B3 is at 0.54 of the roofline. At the deployment's load a write still takes 4.15 sends against 4.00, and nothing is left to batch: the roofline
itself needs 34 µs on the client and 40 µs on the targets.

**The last bottleneck of B4 at full size is the checkpoint, not the sockets.** In one profile of a saturated shard, merging and loading map pages took
about 25%, sockets 17%, and OpenSSL, since replaced, 14%. One fifth of B4 at three quarters of its rate then had a p50 of 66 µs and a p99 of 4.7 ms, on a busy machine.

- Wrong guess: that long tasks cause this tail. Those over 80 µs added up to about 12 ms in 4 s.
- The likely cause, from the code: tmpfs transfers complete inline, and the loop polls only once reads exceed writes by 256 KiB. A checkpoint does both
  equally, so it runs as one chain of short tasks with no poll. That is why the metric is the longest time between polls, and not the longest task.
- Not adopted yet: time slices of 15 µs for such chains. The only comparison ran on an overloaded machine, and showed nothing.
- Not adopted yet: rarer yields. With one per 1,000 µs instead of 5, p99 on the small volumes was 770, 442 and 967 µs against 786, 655 and 1,704. It always ran second.
