# Latency at the deployment's shape

**Problem.** B4 (1,200 nodes, 19,200 connections, 100,000 replica writes/s per target on 4 cores) needs a p99 under
300 µs, and gave about 2 ms. [write-path-profile.md](write-path-profile.md) blamed cache misses. Nobody knew what the
machine itself allows.

## The floor

`bench/open_loop_floor.cpp` has the same threads, connections and system calls, and no protocol, checksum or index. A first
version had switches for the variants below. These are single exploratory runs on a busy VM, with 3 targets, 11 clients and
pinned threads, so only the counts are reliable.

| Variant | Segments per write | CPU per write, client and targets, µs | Pauses over 200 µs in 1.5 s | p50, p99, µs |
|---|---|---|---|---|
| A connection per node and shard | 5.4 | 28.5, 31.8 | 1,460 | 50, 518 |
| A connection per node and target | 4.2 | 31.4, 33.4 | 130 | 58, 556 |
| The same, with 44 nodes: everything is warm | 4.1 | 25.6, 29.9 | 76 | 43, 626 |
| Per shard; the client acknowledges each reply at once (`TCP_QUICKACK`) | 6.1 | 36.1, 33.7 | 32 | 59, 1,140 |

- Wrong guess: that cold connections make B4 expensive. With 132 connections the kernel's cost is only 10% lower. It is
  the transfer of sockets and buffers between cores: a round trip costs 12 µs on one core and 28 µs on two.
- So one connection per target, with a hand-off between shards, could gain 10% at best, less the hand-off. Not built.
- The pauses are delayed-ACK timers, which expire together on each 4 ms tick, on the core that delivered the reply. On
  loopback that is the target's core. On a network it is the client's, so moving them would only improve the benchmark.
- A thread that only spins loses 1% of its time in gaps of over 50 µs. The p99 of a write crosses three such threads.
- `TCP_QUICKACK=0`, Reno instead of CUBIC, and a network namespace changed nothing. `SO_RESERVE_MEM` needs cgroup v2
  socket accounting, which the machine lacks.

On an otherwise idle VM the floor's p99 at B4's shape was 311 to 393 µs in six runs. So B4's goal is beyond this machine,
and what remains is the distance to the floor.

## What Twinblock added to it

| Finding | How it was found | Change | Gain by itself |
|---|---|---|---|
| 27% of all CPU was the first touch of drive pages, a hypervisor fault each | Profile | The benchmarks allocate the drive files first, as `mirror_floor` does. A real drive does not grow. | A change of method, not of the product |
| Loops fell back to sleeping after 2 ms of preemption, for 500 ms. A sleeping loop and its peers need 40% more CPU per write (targets 78% busy against 56%), which caused more preemption. | Idle time per loop, with `TWINBLOCK_POLLING=always` as the control | Preemption up to 10% is tolerated. The backoff starts at 16 ms and grows only if the competitor stays. The manager never polls. | p50 from 117 (82 to 13,894) to 94 (82 to 188) µs; p99 from 18 (0.9 to 105) to 2.8 (0.5 to 56) ms. The ranges overlap. |
| An overloaded client spent half its time waking each waiting write every 100 ms to look for a stall, so 300,000 offered writes/s delivered 93,000 | Profile under overload | A step that is not the one polling checks after 200, 400 and 800 ms | Not measured alone; the store had a similar collapse ([store-write-path.md](store-write-path.md)) |
| Shards with 3 of the 10 drives were 72 to 85% busy, and those with 2 were 47% busy. Any slowdown of the virtual core then saturated one for tens of milliseconds. | Idle time per loop | See [placement.md](placement.md#shards) | See there |

- Wrong guess: that the store stalls writes. No write spent more than 1.8 ms inside a target while clients saw 170 ms. The
  queue was in the sockets of a saturated shard.
- `perf record` at 3 kHz costs about 10% on this VM, and its stacks lose their caller in glibc's `send` in threaded
  processes. Two readings of the shards' load, 25% and 65%, came from that. The idle time is now a metric.
- mimalloc with huge pages, and glibc's `hugetlb` tunable, changed the busy time by under 1% (56.0% against 55.7%).
- Pinning each loop to a core took p99 from 15.7 to 2.8 ms in one pair of runs beside other processes. It was not adopted:
  a default cannot know which cores are its own, and an operator can pin the threads, which are named `shard-N`.
- Not done: prefetching the remaining cache misses of the client and the target, about 1.5 of 41 µs and 1 of 24 µs.

## Peak rate under the latency limit

B3 stayed at 200,000 to 250,000 writes/s. A profile at 300,000 gave 17 µs per write on the clients and 23 µs on the targets, of which
4 and 6 µs are Twinblock's own code; sends take 18. Each client talks to every target, so at this rate few messages share a send.
SPDK's initiators have four connections each. Of the divisions of the 18 cores tried in single runs (4 to 10 targets, 6 to 9 clients),
10 targets held the highest rate; with 4 or 6 the targets saturated first. Not tried: pinning, and fewer groups per volume, which
would trade one volume's bandwidth for batching.

## Acknowledgements, reply order and prefetching

The entry above says that moving the delayed-ACK timers would only improve the benchmark. That was a wrong guess in part: a
socket whose timer has fired also leaves TCP's interactive mode, and its next `recv` then sends an acknowledgement on the
critical path. So a client that sends the acknowledgement itself, shortly before the timer, sends fewer segments on any network.

| The floor at B4's shape, single runs on a busy host | Segments per write | Pauses over 200 µs in 1.5 s | p90, µs | p99, µs |
|---|---|---|---|---|
| Kernel timers | 5.4 | 1,982 to 2,200 | 194 to 402 | 620 to 3,467 |
| Acknowledge each reply at once | 6.0 | 46 to 53 | 139 to 151 | 464 to 483 |
| Acknowledge after 30 ms, while idle (chosen) | 5.1 | 119 to 141 | 137 to 156 | 378 to 558 |
| One connection per target, no hand-off between shards | 4.2 | 154 to 189 | 110 to 165 | 443 to 874 |

| Change in Twinblock | Gain by itself, three alternating runs on a shared host |
|---|---|
| `AcknowledgementQueue`, in the spin loop, so that it never wakes a sleeping loop | Expired timers from 136,000 to 8,000 in 2 s. B4 p99 from 53,477, 1,933 and 754 to 18,350, 786 and 492 µs. The first pair ran on untouched memory. The run also had a coalescing change that B4 never triggers. |
| Prefetch the attachment and the stream; inline layout and channel lists; no list removal per settle | Not separable from the noise: B4 p99 69,206, 1,835 and 7,733 before, 20,972, 1,081 and 737 after. The profile attributed 3.6 of 41 µs to these misses. |
| Poll for replies between the flushes of requests, at most 8 times per iteration | B3 at 250,000 and 300,000 writes/s: p50 lower in five of six pairs, p99 in four. B4 was inconclusive: the second run of each pair won. |

- The polling between flushes made a 4 KiB write beside 1 MiB writes of the same node take 2,000 µs instead of 500: each poll
  found large replies, whose successors went first. `library_benchmark` showed it; none of B1 to B12 did. A large transfer now
  ends the polling for that iteration, which gives 443 µs.
- The prefetch of the stream added an offset to a null pointer while a connection was down. The unit tests and the simulator
  passed; UBSan in `data_protocol_fuzzer` found it. It now computes with integers.
- A trace of gaps over 250 µs at B4's load found almost none in spinning loops, so the hypervisor does not take the cores away. It
  makes them slow: equally loaded client threads were between 38 and 79% busy in the same second. An unbatched loop has no way to
  catch up, so one that slows down twofold builds a queue of milliseconds. Only headroom helps, and B4 leaves two idle cores.
- A node with a core of its own, beside B4's load, shows how much of the tail is the load generator's: `bench/run dedicated`.
- Far past saturation (500,000 writes/s offered to 4 targets, 500,000 writes in flight), throughput falls to half of its peak.
  The profile shows cache misses throughout and no single cause. Not fixed.

## Striping sets B3

The question left open above was whether fewer connections per client would close the gap to SPDK. Single runs on 18 cores,
with 10 targets and 8 clients:

| Layout | In flight | IOPS | p99, µs | Sends per write |
|---|---|---|---|---|
| 8 groups per volume (default): each client uses all 10 targets | 40 | 339k | 557 | 2.8 |
| 1 group per volume, 2 volumes per client, as in the RAID-1 setup | 32 | 400k | 234 | 2.2 |
| The same | 64 | 618k | 279 | |

So the gap is the fan-out, not the checksums, versions or fencing. The default stays at 8 groups: one group limits a volume to
the speed of one drive, and in the deployment a node's 25 volumes reach most targets under either setting. Fewer groups for small
volumes would have improved only the benchmark. `bench/run unstriped` repeats the measurement. Pinning was not tried for B3.

## The release

Two methods changed since 175a275. B3's drives have 256 MiB instead of 512, and B4 warms up for 9 s instead of 4, so that reclaim
runs under the higher garbage limit. So the differences from the earlier figures are not the code's alone.

Six runs of B4 gave a p99 of 7,471, 459, 336, 22,544, 983 and 369 µs, and the floor 327, 311, 311, 589, 466 and 360 µs. The best
run is nearer to the floor than any before (492 µs), but the median of six is no better than that of the three runs at 175a275
(688 µs). The runs of several milliseconds were not traced. In the last three, p99 rose with the time that the virtual cores waited
for the host, but the first waited little.
