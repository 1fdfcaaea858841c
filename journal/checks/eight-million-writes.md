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
