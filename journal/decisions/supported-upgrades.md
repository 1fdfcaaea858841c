# Live upgrades from the previous release only

## Problem

Release 1.1.0 ran beside 1.0.0 and commit 7ba0b0d. Those releases appeared in 109 source files, mostly as a second path through a safety
rule, and every new rule would have needed a third. The new rules for rejoins and lost metadata also change records that a leader of 1.1.0 can
load again in the middle of an upgrade.

## Options

| Option | Result |
|---|---|
| Run beside every release | Rejected: the simulator runs one release, so the mixed paths had only a few directed tests. |
| Stop the cluster for each upgrade | Rejected: an upgrade must fail no IO. |
| Run beside the previous release, and read the data of all (chosen) | The prototype removed about 390 lines from 62 files. |

## Where the feature level is stored

A metadata recovery must not lower the level, or a process of 1.1.0 could join a cluster that has records it misreads.

| Option | Result |
|---|---|
| Recover at level 2, and let it rise again | Rejected: a dead target would keep it at 2, just when a salvage needs the new rules. |
| The drive's format version | Rejected: it says what one target supports, not what all do. |
| A record of its own on each drive | Not built: a full drive could not add it. |
| The version in the header of each drive record (chosen) | Every vote, install and descriptor carries it. |

Targets also use it to refuse a manager of 1.1.0. That manager refuses records of version 3 itself, but it accepts a backup from before the
upgrade, and would then lead after a recovery.

## Wrong assumptions

- An unknown Protocol Buffers field is not harmless. A leader of 1.1.0 keeps it in the messages that it edits in place, and so changes
  `complete_incarnation` beside a stale `last_in_sync_serving_epoch`.
- Feature level 2 does not imply 1.1.0. Commit 7ba0b0d has the same level and protocol version. Its targets and nodes lack a capability
  flag; its managers differ only in their version text, and its command line not at all.
- The prototype's refusal also closed the connections of four tests that register a hand-written peer. They still passed, without reaching
  the code that they test.
- The prototype kept sending `volume salvage` to a leader of 1.1.0, which ignores the new options and discards unproven blocks.
