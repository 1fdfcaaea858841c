# Short cuts of the network, and new targets

## Problem

After a cut of all nodes for 5 s, release 1.3.0 needed 20 to 22 s at full size, with 7,148 to 12,639 errors and 21 to 163 fenced attachments. A node took its silent
connections for ones that a firewall had dropped: a trial handshake succeeded at 5.5 s, and it closed all that stayed silent for 750 ms more. But TCP retransmits
0.2, 0.6, 1.4, 3 and 6.2 s after a loss. So 73,000 working connections were closed, and block locks grew old behind the handshakes.

## Options

| Option | Verdict |
|---|---|
| `TCP_RTO_MAX_MS` of 1 s | A prototype recovered in 6 s with no error, but it needs Linux 6.15. |
| `TCP_THIN_LINEAR_TIMEOUTS` | Not built. By count, it only moves the retransmissions to 4.2 and 7.4 s. |
| A longer check in all cases | Not built. A firewall's drop would stall IO for 4.5 s, and under 3 s are promised. |
| **A longer check after a failed trial** | Chosen. A firewall lets the first trial pass, and a cut does not. |

After a failed trial, a connection gets 3 s, which is TCP's longest gap in a cut of up to 6 s. One that has been silent for 7 s has missed that retransmission, and the next
comes after the IO timeout, so it still gets 750 ms. The price: if a cut also drops the connections, they are replaced after 8.5 s and not after 6.3.

The connections to the managers are still replaced after 750 ms, because a node is fenced after 8 s of silence. For 8 s after such a return, and for 3 s after its own
suspicion, the manager does not fence a node for an old lock.

`scripts/test-scale --nodes 40 --targets 16 --volumes 400 --faults cut`, one run each on 8 busy cores:

| | Recovery | Errors; fences | New connections, with the two trials of each node |
|---|---|---|---|
| 1.3.0 | 2.1 s | 0; 0 | 594 |
| Now | 2.2 s | 0; 0 | 91 |

At full size on a 32-core VM, three cuts in one run of `scripts/test-scale --faults cut cut cut`, with 1 to 5% steal. The figures of 1.3.0 above are from earlier runs, not alternating ones.

| Recovery, s | Errors | Fences | New connections |
|---|---|---|---|
| 3.6; 3.5; 4.5 | **1; 0; 1** | 0 | 2,745; 5,253; 5,503 |

The history was linearizable and the copies identical. Both errors were on shared volumes, and are not traced. A likely cause is L9: the cut revokes the locks of running holders, and
an update that had reached one replica then has an unknown outcome. That run also missed the stall limit at rest, with 2.16 s against 2.

## Connections to a new or returning target

An epoch that named a shard for the first time made all nodes handshake with it at once, and its writes waited about 2 s. The leader now announces the shard, and an epoch that
only adds a replica waits until fewer than 8 nodes are still dialing. A failover cannot wait, so nodes stay connected to shards without replicas.

`bench/run B9-join`, three alternating runs on a 32-core VM; longest stall in ms, against a goal of 50:

| | 1.3.0 | Now |
|---|---|---|
| A new target | 950 (838 to 1,061) | 35 (30 to 45) |
| A returning one | 1,364 (1,343 to 1,445) | **139** (123 to 143) |

The rest of the second row is not traced.

- Connecting every node to every shard was rejected: a command that attaches one volume would dial 800.
- The first version lost its moves. While the epoch waited, the group looked complete, and the reconciler deleted the destination as a former replica.
- It also let the replacement's full copy start while the original was waiting to rejoin. Both now wait with the epoch.
- The library's queues have their own connections, and get no announcements yet.
