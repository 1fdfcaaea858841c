# Storms that feed themselves

## Problem

A stress test of release 1.1.0 found overloads that never ended. In each, a server worked on the oldest entry of a queue, whose
sender had given up or was about to, and the retry joined the same queue.

- 20 nodes requested 48,900 attachments at once. 13,147 succeeded, then none for 90 s. The leader started the deadline of an attach
  at its admission, so it executed expired attaches, and then their cancellations.
- After a manager's restart with 8,000 peers, 1 of 4 targets had registered after 48 s and 542,000 connections. The listener dropped
  the oldest of 2,048 unfinished handshakes, which was the one being served.

## Requests

| Option | Result |
|---|---|
| A timeout of 600 s | The burst completes. It only moves the limit, and 1.1.0 nodes keep theirs. |
| No receipt after a slow attach | No cure, in the stress test. |
| Drop expired requests, and keep the order | Not built. Under sustained overload the first request has almost no time left, so it expires while it runs. |
| Fail an attach at half of its timeout | Not built. It also fails an attach that only waits for a new leader's start. |
| Refuse with `kBusy` | Not built. It saves the cancellation, but callers take it for another holder and do not retry. |
| Limit the running attaches | Not built. Attaches to unavailable volumes would hold all permits. |
| **Deadline from arrival; an attach past half of it goes last; receipts and cancellations go first** | Chosen. It needs no change in a node. |

A cancellation of an attach that never started does not count against the 256 requests of a round. Otherwise each expired attach would still
use one of them. Cancelling also scanned all undecided attaches, which was quadratic after a power loss; they now have an index.
Node requests wait in the queue until the metadata is verified. Before, they all started in the round of the verification.

## Handshakes

| Option | Result |
|---|---|
| Drop the newest connection (a prototype) | 8,000 peers in 62 s on half a core. 2,048 silent connections would then exclude all peers for 10 s. |
| Stop accepting at the limit | Not built. It moves the same queue into the kernel. |
| **Start the newest, drop the oldest that has not started, and skip closed peers** | Chosen |

A paused stream does not report a FIN, so a server ran the key exchange for peers that had timed out. Targets use the same listener, and a
node's first attempt has 5 s. By reading, that contributes to the 160 s of failed IO after all targets lost power. That scenario was not repeated.

A reset of all connections had fenced healthy holders of block locks. By reading, their unlocks waited for handshakes, while the shards reported no overload because
no request waited. F2 now also takes a shard that is 80% busy as overloaded. A holder that the manager does not hear is fenced as before.
That scenario was not repeated either.

## Results

One run each, on a shared machine with 32 cores and a load average of 20 to 45.

| | Release 1.1.0 | Now |
|---|---|---|
| 30,000 attaches on 16 targets; the timeout is a quarter of the 6 to 7 s that the burst takes without one | 5,532 after 60 s; 933,000 errors; manager 1,010 MiB | All in 11 s; 50,000 timeouts; 226 MiB |
| Manager restart with 8,000 nodes | 1 of 4 targets after 48 s; 542,000 connections (the stress test) | All in 21 s; 85,000 connections |

On virtual time, `RequestAdmissionTest` completes 12,000 attaches with receipts in 18.7 s without a timeout, and in 24.3 s with one of 6 s.

## The other loops, by reading

| Loop | Finding |
|---|---|
| `attach --wait` | It retried each second, in step. It now backs off to 4 s, with jitter. |
| Reconnect to a manager | 20 to 500 ms, with jitter. Unchanged: handshakes get half of the loop's time, whatever the rate of connections. |
| Reconnect to a target | Up to 2.4 s, with jitter and a growing timeout. Unchanged. |
| Repeated cancellation or release | At most one per second and attachment. Unchanged. |
| Administrative queries | They have no deadline, so the leader still answers one whose sender has left. They are paced and bounded. |
| Accept without descriptors | It pauses for 100 ms. Unchanged. |
