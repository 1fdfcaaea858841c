# Background work of a target

## Scans of all segments

Five tasks visited every segment of a drive or group in one step: the heartbeat's usage, the usage of each volume, the search for unsettled blocks
every 500 ms, the scrub's choice of its next segment, and the search for version layers at each epoch.

| Option | Result |
|---|---|
| A prototype's: scan for the heartbeat only every 5 s | p99 at the deployment's load fell from 606 to 307 µs, but the manager learned later of a filling drive. |
| Scan in slices | Not built. The work would still grow with the data. |
| **Counters per group and layer, and a list of the segments with unsettled blocks** | Chosen. A write prefetches one more cache line. |

At one fifth of the full-size benchmark, the unsettled search fell from 0.8% to 0.2% of a target's CPU, and the usage scan from 0.06% to no sample
(one profile each, on a busy machine). That is far less than the guess of several percent. The effect on p99 was not measured by itself.

## One scheduler per drive

`DriveScheduler` owns the queue of the nodes' requests, the budget of background traffic and the slots of copies, with one price list.
The budget had strict priorities: `volume verify` outranked the writes of every rebuild, and a rebuild stopped the scrub. They now have shares of 12
(copies), 3 (verification) and 1 (scrub). This changes no foreground latency by design, and was not timed.

Two parts are not built:

- Checkpoints and discards keep their own pacing in the store, because their deadlines follow from the log.
- A small request can still wait in the store behind up to a window of other nodes' large ones. A smaller window for large requests would make them
  queue without overload. A queue triggers busy notices, which delay repairs by 15 s, so that signal has to be separated first.

## A rebuild

`bench/rebuild/run --memory-gib 16 --min-seconds 0 --seconds 14`, three runs on 32 idle cores, before the shares, the record cipher and the deferred merges:

| | Range |
|---|---|
| p99 of the median second | 950 to 1,278 µs |
| p99 of the worst second, which is always the first after the failover | 1,606 to 1,704 µs |
| p99 after the rebuild | 516 to 868 µs |
| Rate | 0.70 to 0.78 GB/s |

The goals of 1 ms and 2 GB/s are missed. The rate is near the throttle's floor, so cheaper writes have to come before any tuning of the throttle.

## Batches that are not merged yet

Six clients and six shards per target at depth 22, without encryption, on 18 idle cores. Each column is one round, in thousand IOPS.

| Variant, cumulative | 1 | 2 | 3 |
|---|---|---|---|
| Before the counters | 640 | 603 | 745 |
| Counters | 652 | 615 | 719 |
| Settle messages sorted, 16 at a time | 649 | 636 | 702 |
| One task for the writes of one receive | 740 | 661 | 761 |

The task per batch gains 4% to 14%. The settle batches gain nothing here, against a prototype's 6.5% to 18%. Their first version sorted all runs
by block, which interleaved overlapping large writes: a test then counted 3,600 messages against a limit of 512.
