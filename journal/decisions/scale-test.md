# Running the full deployment

## Problem

Unit tests with stub peers showed that the manager's work is linear. They could not show what 192,000 real
connections, 160 processes and starved event loops do to failure detection.

## The test

Thirty processes host 40 client nodes each, because a process may hold 20,000 sockets and a node has 163. Each
attachment that has a group on the next victim writes to that group every 180 ms. The first victim's groups are
rebuilt elsewhere and do not move back, so each pass has its own victim.

Two mistakes in the test itself: it counted a connection to a restarted earlier victim as "reopened", and the
drivers logged to the stream that carried their reports.

## What it found

| Run | Symptom | Cause | Change |
|---|---|---|---|
| A tenth of the size | A notification delayed by 3 s stalled IO for 3.5 s, although the survivor had the new epoch | A step that waited only for the dead replica sent nothing that could be rejected | A stalled step probes the survivor |
| The same | 12 to 15 manager messages per node | Every batch of finished copies was its own delta, and reports were repeated and withdrawn | Lazy deltas for epochs that remove nobody; fewer reports |
| Full size, on a machine with a load average of 70 | Never healed in 5 minutes: 20,000 groups copying, 15,510 unavailable with all targets alive, 764 MB in etcd | Starved clients reported 142 of 160 targets as unreachable. Each eviction caused handshakes and copies, which starved more clients. | Reports evict only outliers; the silence timeout stretches when many targets are late |
| Full size, 15 machines, 300 nodes on each client machine | After a 2.5 s cut, errors for the rest of the run; 1.5 million packets dropped on one machine's tunnel device; 23,000 connections redialled | The probes from the first row, and redials of silent connections, fed a network that was already at its packet limit | At most one probe per connection and two redials per second |
| The same | Leader failover took 7 s | Loading and decoding all metadata, then 160 registrations | Standbys keep a copy; cheaper registration: 3.0 s |
| Full size, 17 machines, 200 nodes on each | Recovered from every phase, but stalls of 6.4 and 7.5 s, and one fenced attachment | Still 55,000 to 223,000 drops per machine, and TCP's retransmission backoff | None at the time; see "The stall after a frozen target". |

The history was linearizable and the copies equal in both runs on separate machines, including the collapse. One
check reported 32,018 violations: a machine's history files were missing, so its writes looked invented.

The wrong guess behind three of the rows was that reacting sooner is free. Each timeout that is right for one dead
target is a feedback loop when everything is slow at once.

## Faults on ten machines

| Symptom | Cause | Change |
|---|---|---|
| An island returned, and a healthy node was fenced | The island's former replica reported a lock whose unlock could never reach it | Only current replicas' reports count |
| An island returned, and three healthy targets were evicted | Its five nodes delivered their stale reports | A node's reports are ignored for 10 s after its own silence |
| No leader for 6.8 s when the leader's machine, with its etcd member, was cut off | Requests went to the dead member first | See `journal/decisions/etcd-election.md` |

Process tests on one machine found two more. After a 12 s cut of the manager, the first target to register again
evicted the others. And a drive at 2 Mbit/s made a lock last 5 s, so its innocent holder was fenced; a lock's age
now counts only while its groups have no slow drive and no epoch change.

## Scale-out

The first plan ran a client and a target on every machine. At four machines a quarter of the traffic would have
stayed on loopback and flattered the base, so half of the machines are clients and half targets. With 64 writes in
flight per client machine, the result is 64 divided by the latency, and the latency is the tunnel's: the median
rose from 4 to 6 ms with the machine count, while no machine used more than 3.7 of its 8 cores. Eight times as many
writes in flight gave 1.7 times the IOPS, at a median of 24 ms. `docs/reference/scale.md` has the figures.

## Messages per failover

Rate-limiting the deltas left 12 or 13 messages per node, because finished copies kept arriving for seconds. An epoch
that only promotes a replica is now published within 2 s instead of at once. At a tenth of the size that gave 2 or 3.

## Soak

The first run ended after 11 rounds, probably because the killed targets were in quarantine and the rest had no room
for the next volume; the cluster is now overcommitted. The second ended after 28 minutes, when the harness gave its
86th recorder the address 127.4.0.257.

## The stall after a frozen target

At full size it was 3.7 and 6.1 s, against 3 s. The first guess was the stretched silence timeout, whose limit is 6 s. It
did not fit the same run's 4 manager messages per node: a node that waits for a silent target reports it every 0.9 s.
What the frozen pass has and the first pass lacks is an empty target, the restarted earlier victim. Its ten drives were
always among the 16 least provisioned, so it took the replacements, and their writes waited while the nodes, which had
closed their connections to it, all shook hands with one thread. That was inferred from the code and from the effect of
the change, not traced in the old version. The manager now logs a stretched timeout, and it was not stretched in this pass.

| Full size, one run each | Killed | Delayed notification | Frozen | Leader failover |
|---|---|---|---|---|
| Before | 0.73 s | 3.9 s | 6.1 s | 2.9 s |
| Replacements spread over the targets, and handshakes given half of a busy loop (other jobs on the machine) | 0.89 s | 1.3 s | 2.3 s | 3.4 s |
| Also the changes below and in `journal/decisions/leader-failover.md` | 0.56 s | 0.78 s | 1.9 s | 1.9 s |

The price of spreading is that an empty target stays nearly empty until a rebalance or new volumes fill it. The third
connection attempt to a dead target went away by doubling the last delay while no request waits.

In the second run the victim received 3.9 and 4.9 writes per attachment and second just after a rebuild, instead of 5.
The test now waits for the rate, for at most five windows, before it injects the fault.

| 17 machines, one run each, on different machines | Delayed notification | Frozen | Messages per node | Packets dropped on the three machines that were cut off |
|---|---|---|---|---|
| Before | 7.5 s, and a fence | 6.4 s | | Within 55,000 to 223,000 |
| Replacements spread | 4.7 s | 1.6 s | 10 | 23,000, 53,000, 99,000 |
| Also fewer proofs of life | 5.3 s | 3.05 s | 6 | 590, 630, 45,000 |

A node without a manager probed for each attachment every 500 ms: 33,000 requests a second from a machine of 200 nodes,
five times its IO, in bursts. It is now every 1.5 s, spread over the ticks. That ended the drops on two of the three
machines, and their stalls were 0.7 and 1.2 s. The 3.05 s, on one machine without many drops, is unexplained.

## Scale-out, second attempt

The first attempt compared different machines at each size, and had no floor. The suspects on our side were skew, and
our own batching. With the same 64 machines at every size and `network_floor` beside it, the floor fell as fast as
Twinblock did (to 42% against 51% at depth 32), and the targets' shares were within 1%. So nothing was changed.

| Also tried, 64 machines | 4 per cluster | 64 per cluster | Floor at 64 |
|---|---|---|---|
| Depth 256, sparse drives | 724k | 595k | 541k |
| One client thread at depth 512, one shard, sparse drives | 491k | 136k | 566k |

In the second row two target machines had 3.3 cores of steal time, and a closed loop with uniform traffic runs at the
pace of its slowest target. The likely cause is the hypervisor's page faults as the sparse drives grew. Later runs
preallocated them and used two shards.

## The release on separate machines

The deployment ran at `9a54483`, and again at `4ffbcaf` because a fix to reservations changed the manager. Both runs met
every goal; the run at `a4e4dc0` had missed three. The later `013db2c`, a change to the socket code for large IO, was not
measured on separate machines.

| 17 machines | Killed | Delayed notification | Frozen | Rack | Leader failover | Reopened connections | Longest request before any fault |
|---|---|---|---|---|---|---|---|
| `a4e4dc0` | 1.1 s | 5.3 s | 3.05 s | 4.3 s | 2.8 s | 1 | 0.8 s |
| `9a54483` | 0.96 s | 3.8 s | 1.6 s | 2.0 s | 2.2 s | 0 | 0.7 s |
| `4ffbcaf` | 1.2 s | 0.68 s | 1.5 s | 2.4 s | 1.8 s | 0 | 1.3 s |

The differences cannot be attributed to the code. Each row is one run on other machines. For the last two, 10 GiB of memory
on each target and client machine was written and freed beforehand, to avoid the hypervisor's page faults. The last one
ran at the same time as the scale-out runs, on separate machines of the same tunnel network.

The stall with a delayed notification follows the packet loss. At `9a54483` one of the three machines that were cut off
from the managers dropped 27,000 packets at its tunnel in that phase and stalled for 3.8 s; the other five dropped none and
stalled for at most 0.92 s. At `4ffbcaf` no machine dropped a packet in that phase.

The history check needs a tolerance that covers the clock offsets, which UDP probes measured after each run.

| Commit | Largest offset between client machines | Violating blocks, by `--clock-tolerance-ms` |
|---|---|---|
| `9a54483` | 20 ms | 473 at 0; 154 at 5; none at 15, 30 or 100 |
| `4ffbcaf` | 29.5 ms | 415 at 15; none at 30 or 100 |

Scale-out was also repeated on other machines, with four drives of 256 MiB per target. The 64 machines were faster than
before, the 4-machine base more so than the 64-machine cluster at depth 512, so that efficiency fell just below its goal.
The floor's rose a little. Of the nine pairs of a base and a 64-machine run, the worst gives 79% and the best 99%.

| Medians | 4 per cluster, depth 512 | 64 per cluster | Efficiency; the floor's | At depth 32 | 256 machines; the floor |
|---|---|---|---|---|---|
| `09c9009` | 674k | 615k | 91%; 76% | 51%; 42% | 1.88; 1.49 million |
| `4ffbcaf` | 800k | 676k | 84.5%; 79% | 59%; 52% | 1.72; 1.55 million |
