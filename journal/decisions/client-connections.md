# Connections, timeouts and pauses in the client

## Problem

A node has up to 160 nearly idle connections, a test process has 1,200 nodes, and a failover must cause neither a
reconnect storm nor a long stall. Timeouts must not count a pause of the client itself (G5).

## Design

- One 250 ms tick per node does all periodic work, and visits only connections with outstanding requests. A late
  tick reveals a pause, which extends every deadline and, at 8 s, fences shared attachments (F2).
- A connection resends its unanswered requests after a reconnect, because all are idempotent. Beyond 1 MiB of queued
  bytes, requests wait unsent in their callers' frames and vanish with their timeout.
- A new record aborts all steps of its group at once, whether it came from the manager or from a rejection.

## What was wrong at first

| First version | Found by | Now |
|---|---|---|
| The whole gap between two ticks counted as pause, so an IO failed after 10.25 s of running time per pause. | Simulator, G5, 24 of 17,731 seeds | The gap minus one tick, which can only underestimate. `TimeoutIsNotLateAfterSeveralPauses` |
| A step learned of a new epoch only from a rejection or from the manager. If the survivor had already answered in the old epoch and the manager's news was 3 s late, the write stalled for 3 s. | `scripts/test-scale` | A stalled step probes a replica that has answered, once the awaited one is down or has been silent for 0.5 s. `StalledWriteLearnsTheEpochFromTheReplicaThatHasAnswered` |
| Reconnect delays of 40 ms, 600 ms and 2 s with 50% jitter allowed a fourth attempt within 3.5 s. | `scripts/test-scale` | 40 ms, 1.2 s and 2.4 s with 25% jitter. A record with a new incarnation ends the delay. |
| Unreachability reports every 500 ms, and one to withdraw them, used half of the 10 manager messages allowed per failover. | `scripts/test-scale` | One per second; the manager lets them expire. |
| Every connection that was silent for 5 s was replaced, and stalled groups were polled every 40 to 160 ms. With 300 nodes per machine this tipped a rate-limited network into lasting congestion: 23,000 redials. | A run on separate machines | At most 2 redials per second, and none while more than 4 connections are silent unless the manager link reconnected too. One poll per connection, with backoff to 1 s. `ReplacesSilentConnectionsOneAtATime` |
| After `kNoSpace`, writes went to the full replica first only until one succeeded. A full drive accepts some writes, so refused ones kept reaching the other replica and were repaired into the reserve. | Simulator, 2 MiB drives | The order holds for 10 s after the last `kNoSpace` from that shard. |
| A fenced attachment kept its groups, which the manager no longer updates, and dialed removed targets for ever. | Reading the code | It releases them after its last IO. `FencedAttachmentDialsNoTarget` |
| A delta could be handled before the task that waited for the preceding attach reply had run, and was then dropped as unknown. | Reading the code | A pending attach replays the deltas that arrived meanwhile. |

## Cost per write

At depth 32, `perf` put the client's own functions at about 0.9 µs of a 4 KiB exclusive write, beside 0.5 µs of
CRC32C, 0.3 µs of copying and 2.7 µs in the kernel (a busy machine). There are two copies, not one: the stable copy
that C2 requires, and the stream's send queue. Frames and buffers come from per-thread pools.

With 1,200 nodes, user time was 12.5 µs per write, nearly all cache misses, and 13% of all TCP messages were settle
messages sent alone after 100 ms. These changes were made together and not measured one by one:

- Settle messages wait 250 to 500 ms, on the tick, for a request to ride on. Background repair starts at 1 s.
- A step gets a timer only if it outlives a tick. Before, each step inserted a 10 s timer into the loop's tree.
- A lone request bypasses the request table, and the first settle entry is stored inline.
- The connections are prefetched before the copy and the checksum.
