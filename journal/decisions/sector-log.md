# A log of self-describing sectors, with ordered commits

## Problem

Opening must tell a commit that a power loss has interrupted from an acknowledged one that was damaged later. Format 2 used a watermark: a second
write after each record. With a unit of 4,096 and one block per commit, a commit wrote four units: data, record, copy and watermark.

## Decision

Data is durable before its record is written, so damaged data is never an interrupted write. Log sectors carry their sequence and checksum, and
zones are stamped before use, so an unwritten sector differs from a damaged one.

`store_at_scale`, 8 GiB, 80% full, one run each. Both columns have direct slots and deferred extents.

| Write unit 4,096, unless stated | Watermark | Sector log |
|---|---|---|
| Amplification at 10,000 writes/s; with a unit of 512 | 4.16; 1.57 | 3.28; 1.46 |
| Device writes per write at that rate | 2.92 | 1.99 |
| p50; p99, µs | 49; 104 | 46; 108 |
| IOPS at depth 32; 128 | 160k; 197k | 164k; 187k |

One case becomes weaker. A drive that loses the completed write of its last record now looks interrupted, where the watermark showed an unknown tail.
Old data still needs the mirror's copy and every witness to be lost too. In return, a zeroed last record is now always detected.

## Options

A prototype's model ran each scheme on two mirrors, 100,000 times per fault mix.

| Scheme | Result in the model |
|---|---|
| Lazy watermark, drop bad data | An acknowledged write with a flipped bit on both mirrors is undone. |
| Lazy watermark, witnesses and the mirror decide | A plain power loss can need an operator. |
| Sectors without stamps | A zeroed record looks unwritten: old data in 389 runs with a lost mirror. |
| **Ordered, with the copy in a second unit** | No old data. Damage at the end of the log needs an operator in 509 runs; with the watermark, in 250. |
| Ordered, both copies in one unit, repeated by the next record | One unit less: the prototype's amplification was 2.3. An operator is needed in 6,011 runs, and the manager must stop letting an unproven mirror resolve an unknown tail. Not built. |
| One round trip, with the previous checksum of each data sector | The prototype's p50 was 27 µs. A lost write of data looks interrupted too. Not built. |

## Differences from the prototype's design

- **One record is in flight, not four.** Only data writes overlap. A successor then proves its predecessor, so there are no gaps, no confirmed sequence,
  no list of dropped commits, and no rule for control entries.
- **A record says that it ends its zone.** Otherwise recovery would also have to examine the next zone, which may not be stamped yet.
- **The conversion writes no checkpoint**, which a full file system may refuse. The superblock names the first record in the new form.
- **Which zones are stamped is not stored.** After a restart, each log zone is stamped once more. That also erases records beyond a damaged end of the log.

## Wrong guesses

- Starting the next commit while a large one still wrote its data lowered depth 128 from 197k to 146k IOPS. The first record queued behind the second
  commit's data, both ended together, and the drive was idle while their writes were answered. Only commits of up to 32 KiB overlap now.
- The simulator no longer caught the switch `r7_unknown_tail`. It had needed a damaged watermark, without which the rule for unproven members covers
  the same case. The switch now omits both.
- Closed records were exempt from that limit, and the commit latency covered both writes. On a drive of a few MB/s, a record then waited behind the data of
  three later ones, and the target's window grew with that latency. Three tests of fairness under overload failed. The latency is now that of the first write.
- Cluster tests took visible data for a stored write. They now wait for its record.
- The simulator's oracle found corrupted blocks by opening the drive at the time of the fault. It missed data whose record was not yet written, and then
  rejected the torn block that R7 requires after a total power loss. It now also matches the checksum of the page that the fault has hit.
