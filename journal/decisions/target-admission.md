# Admission, gates and flow control in the target

## Problem

An install (E1) and a fence (F1) may be confirmed only when the IO admitted before them has finished. The same
code runs 100,000 times a second per target, over 1,200 connections.

## Gates

| Option | Cost per request | Outcome |
|---|---|---|
| A counter of admitted requests per group and per attachment | Two counters, and a waiter list on each | Not built |
| Check and start the store operation without suspending; confirm after `BlockStore::drain()` | None | Chosen |

The drain covers a whole drive, so a confirmation can wait one commit longer than it has to. A request that
waits first (lock queue, recovery budget) is admitted a second time.

A fence must not wait for a hung drive for ever: the same shard may hold another group of the volume on a healthy
drive, and the manager needs its confirmation. So the confirmation waits per replica, and stops waiting for one
that an epoch has removed. What that replica still writes is unsettled and becomes suspect at its rejoin.

## T6

The design suggests a hash table of grant counts per block. A range discard would have to take the maximum of
the whole table, so lock traffic on any volume of the group would make it retry without end. The target keeps
the last 256 grants of each volume instead, which is exact for any range. A write whose count is current, the
usual case, skips the lookup.

Answering `retry` without asking whether the write would be applied is safe and simpler, but a write that one
replica applied, and that lock holders then adopted, could retry for as long as the block stays hot. That path
reads the metadata and answers `superseded`.

## Late lock requests

The model remembers every released lock id. A single watermark per attachment is bounded, but refuses a queued
id whenever a later id of the same attachment is released first, which is routine at a queue depth above one. The
target keeps the last 128 released ids exactly and a watermark below them, and forgets both at an epoch change.

## Flow control

A connection is not read while it has 2 MiB of requests admitted or 2 MiB of replies unsent. Above 64 MiB per
shard, each connection gets one request at a time. Two cases would deadlock under such a limit, and are exempt:

- Queued lock requests, which could block the unlock that they wait for. The lock table bounds them.
- Requests held by a hung drive, which would block the connection's requests to the other drives.

## Bugs

| Bug | Found by | Regression test |
|---|---|---|
| An install that got "no space" from a full file system was dropped, and its group stopped for good. Metadata changes now retry. | Simulator, `full_drive` faults | `FullFileSystemTest` |
| The store reports a damaged map page again after a restart. Each report stopped the replica, so a merge or the marking of lost blocks needed one epoch per page. The replica now scans the group's metadata first. | `MetadataDamageTest` | The same |
| Salvage took the highest version, even one that was unsettled on a former replica only. The group had dropped that write and fenced its author, so salvage returned wrong data. | Simulator | `SalvageDoesNotRestoreAWriteThatTheGroupDropped` |
| A merge wrote as background traffic, which may not use the reserve, so a full cluster never served again after a power loss. | Simulator | The simulator's full-drive scenario |
| A drive that took over 60 s to open was refused until the next restart. | Simulator | `RegistersWithoutAHungDriveAndAgainWhenItOpens` |
| Drives stored no metadata revision for an attach or fence, and none at all without a replica, so a manager with old or empty metadata could lead. | Simulator | `StoresMetadataRevisionBeforeConfirmingAnAttachment`, `EmptyDriveTest` |
| A volume that metadata recovery restored stayed deleted on the targets that had seen its deletion, and blocked copies. | Simulator | `ReportsDeletedVolumeAndServesItIfTheManagerRestoresIt` |

## Cost per write

Single exploratory profiles (`perf record` of one shard at 50,000 writes/s from 600 nodes on 1,200 volumes), on a
busy machine. They count the functions of `src/target` and the layout lookup, with the write's settle message.
Nearly all of it is cache misses.

| Change | Before | After |
|---|---|---|
| Segment sizes in one hash table instead of the layout's three heap objects | 0.35 µs | 0.29 µs |
| The principal is compared only when the connection changes | 0.20 µs | 0 |
| Total | about 1.3 µs | about 0.9 µs |

The first change gained less than expected: the table still costs two misses. Two later changes were not
profiled: a settle skips that lookup, and a connection's last request time is no longer a separate heap object.

A heartbeat first visited every replica. With a list of only those that have something to report, an idle target
with 480 replicas went from 0.31% to 0.20% of a core. The search for unsettled blocks ran for 90 µs, and up to
580 µs, in one piece; it now yields after every 16 volumes.
