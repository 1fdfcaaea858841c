# No eviction for a copy

## Problem

A rebalance onto a new target, on links of 400 Mbit/s, got that target evicted as slow. The eviction moved the data back, and the rebalance began again.
A target that caught up after a planned stop was evicted in 2 of 2 runs. The copy's queue delays the probes, and only foreground requests counted as load.
Bulk IO of nodes did the same on any link below 64 MB/s, the old threshold of "heavy" traffic.

## Options

| Option | Verdict |
|---|---|
| Add the copy's bytes to the drive's traffic | Not built. The old rule needs 64 MB/s and strictly the most traffic. The link in the report carries 48 MB/s, and a source has the same rate as its destination. |
| Exempt every target that copies | Not built. A rebuild of 40 TB touches nearly all 160 targets for half an hour, and one slow target sets the cluster's p99. |
| Explain the delay by Little's law: rate times delay is the queue | Wrong guess. A sender with a window has the same bytes in flight whether the delay is a queue or a fault. |
| The minimum round trip | Fails for the same reason: a window keeps the queue standing. |
| Compare with a peer that has the same traffic | Fails for copies and for mirrored writes. With two equal links, the whole queue collects at the one that has 1% more traffic. |
| **Pause the copy, and measure again** | Chosen for copies. It is the only one that removes the cause. |
| Estimate the link's capacity from a burst of probes | Not built. It could tell a full link from a delayed one under bulk IO, but adds load to a full link, and replies that arrive together overestimate it, which would evict. |

A pause starts after 2 s of delay beside a copy, and ends 1 s after the delay does. The interval doubles from 15 s to 2 minutes. On stub targets with a link that stays
full, copies are paused for 4% of 10 minutes, and a source or destination that stays slow is evicted within 10 s (`LinkLoadTest`).

The rates arrive up to 2 s late, so a window that load explains also clears the four before it.

## What remains

- The manager cannot pause nodes. While large requests make up a quarter of a target's traffic, and it has 70% of the busiest target's, a slow link stays in service.
  Once nodes bound their queue on a link, the exemption can be limited to that bound.
- A target that becomes slow just after a pause waits for the next one, for up to 2 minutes.
- A target of release 1.3.0 ignores the pause, and stays until its copy ends.
