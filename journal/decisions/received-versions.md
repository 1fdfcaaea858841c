# Which unsettled writes a salvage may keep

## Problem

A replica that crashes has the writes of its last 0.5 s unsettled. After a fence, a salvage may keep such a write only if the mirror had it too. The mirror
remembered its last 128, so a deeper queue lost acknowledged writes: `test_salvage_keeps_a_deep_queue_of_a_detached_writer`, with 250, fails on release 1.1.0.

## Options

| Option | Result |
|---|---|
| A longer list of ranges | Its size grows with the write rate. |
| **Intervals of versions** | Chosen. A replica that has received every write has one interval for each exclusive token, and one for each unused token. |
| The same, only in memory | The prototype. A survivor that restarted before its next install reported nothing, so the drive now logs the set with each commit. |

A version had to identify a write. The writes of one token round shared a token, so each now takes its own, with the minor version 1.

The list of 128 stays. Shared nodes of release 1.1.0 still share tokens, and a repair may carry only some blocks of its version, so neither is in the set.

## Corrections to the prototype

- The set, of up to 15 KiB, went to every node and into each stale-epoch reply. Only targets receive it now.
- A merge cleared the set, and its members did not report. A merge lowers a version only on a replica with a damaged map, so only that, a salvage, a rejoin
  and accepted torn blocks clear it.
- A leader of release 1.1.0 would not clear the manager's copy in a salvage, so it waits for feature level 3.

## Handover

With the set, an automatic salvage needs no completed handover. A mirror that reboots during that salvage counts beside the successor, which has every write
of its last epoch. In one simulated run the successor had a damaged map page, and the status advised a salvage that lost intact blocks of the mirror.
It now asks for `confirm-drives`. That confirmation at first changed nothing, because the planned record had the same members; the comparison now includes the proof.

If a fence has dropped a half-write of the evicted replica, the automatic salvage still waits for the mirror. See [preserved-versions.md](preserved-versions.md).

## The prototype's figures

The set took about 250 lines. 65,637 simulator seeds, 40,783 of them with `--destroy-data`, found no old data and no fenced write. Without the set and
the list, a run failed within 200 seeds.
