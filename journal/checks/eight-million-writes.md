# Eight million writes per second on separate machines

## Question

Does one cluster keep its write rate per machine at the size that 8 million writes per second need, through the loss of a machine?
One 32-core machine cannot answer that: it carries under a million writes per second, and has no separate failure.

The plan is a prediction from 16 and 64 machines, and one large run only if that prediction reaches 8 million on at most 1,000 machines.

## Prediction

Commit 7bb83acd, one run each, with one machine destroyed after 25 s. Both had no error, no wrong block and identical copies.

| Machines | Writes/s | Per client | Longest stall |
|---|---|---|---|
| 16 | 290k | 19.3k | 1.0 s |
| 64 | 986k | 15.7k | 2.0 s |

A client uses 8 targets at every size, so the rate per client should level off: 8 million then needs about 520 machines. If it kept falling by 19% for
each factor of four, it would need about 730. Both are below 1,000, so the large run goes ahead, on 620 machines. That allows a further fall of 16%.

A rehearsal with 620 targets and clients as processes on one busy machine lost 127 clients to handshake timeouts when all started at once. The manager
had no core of its own there. The large run starts 16 clients per second, and gives each manager 4 cores.

Wrong guess: the loopback interface's byte counter cannot identify clients with a local copy, because the tunnels use it too. The sockets' counters can.

## A limit of 500 machines

The pool refused 623 machines: it allowed at most 500. At 15.7k per client, 497 machines predict 7.7 million, which does not justify the run. The machines used
only 1.35 of their 2 cores, so the next question, for 64 machines, is whether the release's code or a deeper queue gives the 16.5k that 497 machines need.

On 64 machines, a1f3b195 gave 15.0k per client at depth 512, and 15.9k at depth 1,024, which is `bench`'s maximum. So 497 machines predict at most 7.8 million
without the clients that have a local copy, and the large run was not made. **The question stays open.** Machines with more cores were not tried.

The limit was not profiled. The mean CPU use is well below 2 cores, and the latency is ten times the round trip, so a client probably waits for the slowest of its
8 targets, or for their tunnels. The stalls of 1 to 3.6 s without a fault are not traced; release 1.0.0 had them too.

## Release 1.0.0, in plain text

Half of the machines run one target (2 shards, 4 preallocated drives on tmpfs), and the others each run

```sh
twinblock bench --clients 2 --queue-depth 512 --volumes 16 --volume-size 2M --distribution uniform \
  --warmup 2 --seconds 3 --start-at $START_UNIX_TIME
```

The machines are 8-core VMs on the tunnels described above. So that their different speeds cancel out, every row uses the
same 64 machines, divided into independent clusters of that size, and gives their total. The floor is
`experiments/network-floor` of the source tree, which only exchanges the same messages, run just before.
Every run verified its data and copies. Median and range of three runs, or one run.

| Machines per cluster | Write IOPS, depth 512 | Efficiency | Floor | Write IOPS, depth 32 | Efficiency | Floor |
|---|---|---|---|---|---|---|
| 4 | 800k (711k to 830k) | 100% | 841k | 546k (536k to 605k) | 100% | 570k |
| 8 | 1,062k | 133% | 1,059k | 589k | 108% | 572k |
| 16 | 990k | 124% | 1,043k | 471k | 86% | 432k |
| 32 | 975k | 122% | 966k | 377k | **69%** | 347k |
| 64 | 676k (658k to 707k) | **84.5%** | 666k | 320k (311k to 336k) | **59%** | 296k |

One cluster of 256 machines with 4 cores each reached **1.72 million write IOPS** (1.65 to 1.86 in three runs) at depth
512. The median latency was 41 ms, and the slowest request took 4.2 s. The floor was 1.55 million (1.50 to 1.56).

The bold efficiencies miss the goal of 85%; against the best row, 64 machines reach 64% at depth 512. The tunnels set these
results: in every row Twinblock reaches about 95% of the floor or more.
