# Version lists and received versions in drive format 3

## Problem

A rejoin dropped its unsettled blocks, and a checkpoint freed the data under an unsettled write. Either could destroy the last
intact copy of an acknowledged write. Four known issues had that cause, and each earlier fix had added a special case: retained blocks in
memory, reserved capacity, and a ring of 1,024 replaced extents. The missing invariant is:

> A replica frees a version's data only after a higher version is settled, or after an `in_sync` replica or a salvage has decided the block.

A rejoin therefore hides blocks, in memory only. Every restart rejoins anyway, and a merge or salvage already distrusts unsettled runs from before a join.

## Where the older versions live

| Option | Result |
|---|---|
| The prototype: three vectors for the whole store, filtered by each checkpoint | Passed 65,637 simulator seeds (a prototype's figure). A full drive freed the data, so that overwrites worked. A settle did not release anything, so a block that was unsettled at each checkpoint could keep old versions. Nothing counted their space. |
| The design: the map has the last settled version, and a list has the unsettled ones | Not built. Each read would consult the list, and each settle would insert into the overlay. Evacuation would skip zones with an unsettled version, and 20 scattered ones could pin the whole log of a small drive. Maps of earlier releases already contain unsettled versions. |
| **Chosen:** the map has the newest version, and a list for each segment has the replaced ones | Reads and map pages are unchanged, so conversion rewrites no data. A write touches the list only if it replaces a block of the same log tail, or if the drive is full. |

The cost is that a map page has no unsettled flag. Whether a replaced version was settled is therefore only a hint, and a write during a checkpoint
can keep one version too many until its settle.

Run 203 of the property test found a gap: a merge listed the zeros of a map page only under an extent of one block, so it missed them if a longer discard
had replaced the write above them.

## Space

Keeping all versions and accepting all overwrites cannot both hold on a full drive. The overwrite now waits.

- The reserve is a quarter of the log reserve. Taking it from the capacity would overfill converted drives, and the repair reserve is often used up when the lists matter.
- Repairs are exempt. Otherwise two mirrors could each fill the reserve with writes that the other lacks, and settle none.
- A settle of a replaced version is now logged too. Without that, a replay lists every overwrite of a busy block.

The wait alone passed the unit tests and 3,717 seeds, and failed on real processes: 24 concurrent overwrites of 1 MiB on a full 32 MiB drive got "no space".
A settle travels with the next request, and a client whose writes all wait sends none for up to 500 ms. It now flushes after 5 ms if requests are outstanding.
A paused connection can still hold settles behind writes, so the replicas also repair at once while a write waits. The timeout now counts from the last settle.

`DriveTest.BusyConnectionDoesNotStarveAnother` wrote 64 MiB to a 64 MiB drive without a settle, and needed a larger drive.

## Received versions

| Option | Result |
|---|---|
| In memory (the prototype) | Lost if the survivor restarts before its install. |
| The set in each commit | Up to 15 KiB for each record. |
| Every unsettled entry adds its version | Unsound: a write can span records, and a repair carries part of a write. |
| **Chosen:** the write's last entry has its own kind | No byte is added to the log. |

The checkpoint takes the sets at its start. A later copy could contain a write whose record the next opening finds torn.

## Conversion

A rebuild from the mirror would not open a last copy. Waiting for a feature level would keep two writers, and leave the losses open during an upgrade.
So a drive converts as it opens, and a target returns to an earlier release only by formatting. `FormatConversionTest` loads images that the store of each release has
written, also of full drives, and applies four kinds of power loss at each write.

The first version assumed that 4 KiB for the watermark are always available. Releases 1.0.0 and 7ba0b0d filled a tmpfs to its last page, and their drives did not open.

## An unreadable last record

Refusing to open lost a whole drive to two bad sectors. Erasing the record made a transient fault permanent. The record now stays, and a later start applies it.

Applying it inside the store, as it opens, was rejected: a replica that has rejoined meanwhile would get back a fenced write, and the new commits would count for the
previous incarnation and could hide a rollback. The target decides, after it has recorded its start. Applying it while the target runs was not built.
