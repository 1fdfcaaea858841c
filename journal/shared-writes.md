# Shared writes: token round, seal or one round trip

## Problem

A full-block write on a shared attachment takes two round trips and, with two copies, four requests: a token and a
probe, then two writes. An exclusive write takes one round trip and two requests. Can the first round go?

## Options

1. **Token round** (shipped). The token is issued after the write was submitted, and the probes confirm its epoch.
2. **Seal.** No probe. Each epoch records the highest token that its replicas stored, and a write whose token is from
   an older epoch keeps it only if it is at most that seal. The design's model accepts this in 10 million runs. Only
   its steady state was built, which is an upper bound on its gain: the seal itself needs a per-group maximum from the
   store, a per-epoch history in the manager, and a check in the client.
3. **Prefetched token**, one round trip. Each write also asks the owner for the token of the next write. That token
   may be below a write that has completed since, but a completed write is on every replica, so one replica that
   applies the write proves it fresh. "Superseded" from all means that it took no effect, and it is repeated with
   the new token.

The first idea for option 3 was a hybrid logical clock. It was dropped on paper: two writers must never share a major
version, because a partial write orders itself directly after its base through the minor. A clock and a writer id do
not fit in the 40 bits of a token, and a later exclusive token would have to exceed every clock. A prefetched token
is unique and ordered by construction, and needs the same validation. Cached range locks were not built: a paused
holder would block other writers until it is fenced.

## Measurements

`experiments/shared-writes/measure`, 4 targets on tmpfs, on an otherwise idle 32-core VM. Median and range of six 1 s
runs, three each at 63bb036 and b8454b7 with the patch.

| Load on one shared volume | Token round | Seal (upper bound) | Prefetched token |
|---|---|---|---|
| Depth 1, p50 in µs | 54 (51-70) | 148 (123-176) | 37 (33-80) |
| 8 nodes, depth 1, Zipf, kIOPS | 54 (51-64) | 71 (61-74) | 79 (77-93) |
| 8 nodes, depth 32, Zipf, kIOPS | 249 (233-276) | 258 (240-292) | 231 (203-257) |
| 8 nodes, depth 32, uniform, kIOPS | 251 (225-284) | 263 (211-305) | 268 (228-319) |
| 64 nodes on one block, kIOPS | 47 (41-58) | 52 (48-56) | 62 (55-69) |

Deep queues gain nothing, because one token round already serves a batch. The seal's depth-1 result was a surprise.
The probable cause, not verified: with fewer requests each target's idle gaps exceed its 200 µs of polling, so it
sleeps, and the probe of the token round happens to wake the second replica just before the write. Disks were not
measured; there the token round, which is served from memory, is a smaller share of a write.

## Why one round trip does not ship

Seeds with a G2 violation among the first 2,000 of the simulator, at 99731df with the patch. The token round had none in
5,915.

| Faults | Repeat if all say "superseded" | Repeat if any does |
|---|---|---|
| None | 0 | 1 |
| Target crashes | 38 | 40 |
| Stalls and partitions | 11 | 20 |
| All | 17 | 23 |

The shortest history is seed 987 with `--faults stall,partition`: node A writes a block, node B then discards it with
success, and a later read returns A's data. The argument for option 3 has three holes:

1. **An epoch change hides the outcome.** The resent write is superseded. Either it was stale and must be repeated, or
   it was applied, read and overwritten, and must not be. The survivor's state is the same in both cases. Acknowledging
   loses a write, repeating brings an old value back, and failing breaks the promise that a failover causes no IO error.
2. **A failed write can overtake it.** Write F takes token 10 and times out in the network. Later, W uses token 5,
   which it fetched long ago, and is applied everywhere. F arrives and overwrites W.
3. **Mixed answers are ambiguous too.** If the higher version on one replica is a write that failed earlier, W must be
   repeated. If it is a concurrent write, W may already have been read from the other replica, and must not be.

Hole 2 closes if every optimistic write counts as a grant for T6. Holes 1 and 3 seem to need each replica to remember
which versions it recently applied to each block, and reads to return only versions that every replica applied. That
changes the read path and still fails IO after a restart. It was not built or model-checked.

## Decision

The token round stays. The seal gains at most 30% on shallow queues with many writers and nothing on deep ones, and it
adds state to every epoch change, for the 2% of volumes that are shared. The patch without probes also passed 5,556
seeds although it is unsafe, so a simulator run of that length is no evidence for a seal.
