# Shared writes: token round, seal or one round trip

## Problem

A full-block write on a shared attachment took two round trips and, with two copies, four requests: a token and a
probe, then two writes. That was 2.05 times `mirror_floor` at depth 1, and 41k IOPS for 64 nodes on one block.

## Options

1. **Token round.** The token is issued after the write was submitted, and the probes confirm its epoch.
2. **Seal.** No probe. Each replica reports its highest stored token at an install, the group record carries the maximum
   for its last 16 epochs, and a write whose token is from an older epoch keeps it only if it is at most that seal.
3. **Prefetched token**, one round trip. Each write also fetches the token of the next. It violates G2; see below.
4. **Range locks** (L5 to L8, shipped), one round trip in a range that one node writes, and otherwise a token round.
5. **Write combining** (T7, shipped), for many writers of one block.

A hybrid logical clock was dropped on paper: two writers must never share a major version, because a partial write orders
itself directly after its base through the minor. For the same reason a range lock reserves tokens, and does not use
`(token, sequence)` as an exclusive attachment does.

## Measurements

`experiments/shared-writes/measure` at 3bf4569 with `seal.patch`: 4 targets, one shared volume of 64 MiB, 24 cores of an
otherwise idle VM. Median and range of three alternating runs of 0.7 s.

| tmpfs | Token round | Seal | Range locks and combining |
|---|---|---|---|
| 1 node, depth 1, Zipf, p50 in µs | 57 (54-61) | 54 (52-72) | 35 (32-35) |
| 2 nodes, depth 1, uniform, kIOPS | 33 (32-41) | 35 (34-43) | 31 (29-32) |
| 8 nodes, depth 1, Zipf, kIOPS | 57 (56-58) | 65 (64-69) | 55 (55-62) |
| 8 nodes, depth 32, Zipf, kIOPS | 256 (218-260) | 245 (241-282) | 240 (237-252) |
| 8 nodes, depth 32, uniform, kIOPS | 269 (265-275) | 284 (258-299) | 269 (249-311) |
| 64 nodes on one block, kIOPS | 41 (37-45) | 46 (39-51) | 76 (74-81) |

| ext4 on disk | Token round | Seal | Range locks and combining |
|---|---|---|---|
| 1 node, depth 1, Zipf, p50 in µs | 590 (377-754) | 434 (320-459) | 459 (278-459) |
| 2 nodes, depth 1, uniform, kIOPS | 3.4 (3.2-4.2) | 3.6 (2.5-4.0) | 3.3 (2.3-3.5) |
| 8 nodes, depth 1, Zipf, kIOPS | 11.4 (11.1-12.3) | 9.8 (8.2-12.0) | 9.9 (9.1-10.7) |
| 8 nodes, depth 32, Zipf, kIOPS | 70 (63-79) | 87 (71-88) | 83 (63-88) |
| 8 nodes, depth 32, uniform, kIOPS | 75 (70-108) | 97 (71-103) | 94 (88-113) |
| 64 nodes on one block, kIOPS | 30 (29-33) | 36 (31-47) | 33 (31-53) |

The first row shows range locks alone, and the last row combining alone. The disk's noise exceeds the differences. Range
locks gain nothing when several nodes write the same ranges, and may cost up to 6% there.

## Why prefetched tokens do not ship

The idea was that one replica that applies the write proves its token fresh. Seeds with a G2 violation among the first 2,000 of the simulator, at 99731df with the patch. The token round had none in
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

Validating optimistic versions on every replica does not close hole 3. Reads would have to return only versions that every
replica applied, so they would retry on a contended block, and with three copies and two failures the author still cannot
tell a failed write from a concurrent one.

## Range locks

Cached locks were first rejected because a paused holder would block other writers. That was a wrong guess: the token round
already visits every replica, so it can revoke a lock without asking its holder. A competing write is then sent only after
the lock is gone everywhere, which closes holes 2 and 3. For hole 1 the replicas remember which range-locked versions they
received; the minor names the attachment, so repairs and copies are attributed too.

The cost is one new error. If every replica restarts or is replaced while a range-locked write is in flight, and another
write changes the block before it is resolved, the write fails with an unknown outcome, as L4's does.

| Mistake | Found by |
|---|---|
| A probe can pass a replica before the lock that the owner revokes arrives there. Hence the second probe. | Design |
| Recording a version when a read reveals it races with a slow read. It is recorded when it arrives. | Design |
| The owner counted a lock as held from its grant, before the round had revoked the previous holder elsewhere (a575823). | Review, and 5 of 30 million schedules of the design's model |
| Installing in token order lets concurrent grants cancel each other for ever. The owner grants one at a time. | Design |
| A reservation change erased the replicas' record, but not the client's lock, so a later write failed without any fault. | Simulator, 2 in 185,000 seeds |
| Attachment ids above 2^40, after `recover-metadata`, did not fit in the minor. | Review |

Evidence: `model/range_locks.m` has no violation in 5 million states, and a counterexample for each of 8 disabled rules. The
design's sampling model, extended with L5 to L8 and T7, has none in 40 million schedules. In 400,000 seeds the simulator
found no wrong data from these rules, and finds one with T7, L7, L8 or the revocation of L6 disabled; only the models catch a missing second probe. Neither
model finds a counterexample without the recording of copies, which needs three copies and two failures; it stays.

## Write combining

With 64 nodes on one block, both replicas' cores were saturated: 62% in `send` and 13% in `recv`, and 4% in the store. The
guess that same-block commits serialize was wrong. A loopback reply costs 8 µs and nothing can be batched, so only fewer
replies help. Most of these writes are overwritten before anyone can read them, so the owner holds their token replies until
a later write is settled, and then says "superseded". That leaves one reply per replica and write. The price is that a paused
leader delays the other writers of that block by 2 ms, once. At 97cb538, three runs of 1.5 s gave 87k IOPS (84k to 88k), with
the nodes within 2% of each other. 512-byte writes hold a block lock for six message delays, and stay at 9.1k (8.8k to 10.0k).

## Decision

Token rounds with range locks and combining ship. The seal gains 14% with 8 shallow writers and little elsewhere. It
excludes range locks, whose revocation rides on the probe, and it fails a write that sleeps through 16 epochs. It passed
18,095 simulator seeds. That says little, since 5,229 also passed with the seal check disabled. With only `--faults island,isolation`,
the disabled check fails at seed 221 and the seal passes 19,838 seeds.
