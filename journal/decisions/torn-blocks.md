# Damaged last commits and unreadable blocks

## Problem

Release 1.0.0 dropped a last log record with any damaged byte. One flipped bit on each mirror undid an acknowledged write
and the intact blocks of its commit, and a salvage reported 0 bytes lost. Separately, a copy turned a damaged source block
into a lost one. Lost orders above intact, so the mark destroyed the intact copy when its replica returned.

## How the store remembers a torn block

These options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| Apply the record and let the checksum fail | Loses the previous content, so a plain power loss on both mirrors would destroy acknowledged data. |
| Change the kind of the entries in place | The head can span sectors, so a second crash would turn a listed tail into an unknown one. |
| Append a record that voids the entries | Needs log space on a full drive, can tear too, and raises the commit sequence that witnesses compare. |
| Note the record and a bitmap in the superblock | One sector, no space and no commit. It holds four records, and a checkpoint empties it. |

The list is an overlay: reads see "damaged", and writes compare with the map below. Clients therefore needed no new state,
and R4 repairs torn blocks. A write below the torn version must reach the map, because it is acknowledged and the torn
version may be rolled back.

The format version gets a flag only while the list is in use. That leaves version 2 to the next store format.

## Who decides

The target decides, per block. The rule "a replica that lacks the version proves it unacknowledged" stays true only if every
replica that is *not* such a proof stores the version. A merge therefore gives the torn version to a replica with an unknown
tail or a damaged map page.

An unknown tail beside a damaged map page could have marked the page's blocks as lost. The group waits instead, because the
data is almost always intact and a lost mark is final.

The first plan copied only the torn version to a new replica. Two restarts or a drain would then have destroyed the previous
content without any destructive fault, so a copy transfers both.

Former replicas repair by rejoining as `syncing`. Letting them serve reads would have needed a second admission path. The
cost is one copy pass. E5 destroys their unsettled blocks, so up to 256 are held in memory across the rejoin.

## Failures

The simulator found each of these after the unit tests had passed.

| Commit, seed | Cause | Fix |
|---|---|---|
| 646e2d0, 382 | Each damaged map page leaked its slots, until no rejoin fitted. | The checkpoint that replaces such a page marks and sweeps. |
| 81791d6, 8394 | A restored image without a witness rejoined, and counted as a proof. Wrong data. | A returning replica proves nothing without a witness. |
| 81791d6, 5466; 8815e6a, 3240 | The intact copy was on another drive of a member's target. | The former replica displaces that member, which gets one more turn. |
| 81791d6, 2451 | A planned stop deferred the rebuild although the target was back without the drive. | The deferral ends with the new incarnation. |
| 81791d6, 4766 | The salvage stored its result on a full drive. | It prefers a drive with space. |
| 1d7151e, 3339 | Reading suspect content under a torn block reported damage in every epoch. | That read reports nothing. |
| 1d7151e, 951 | "Already consulted" was a count of unreadable blocks. A second outage had the same count and another block. | Only a replica that left as a superfluous copy counts as consulted. |
| 8815e6a, 4537 | A restored mirror proved a torn write unacknowledged, and skipped the acknowledged write under it. Wrong data. | A merge always copies the previous content. |
| beb161c, 6714 | L4 took its own torn version for a completed write. | The client writes it again. |

With `--faults last_commit_rot --destroy-data`, disabling `r7` fails 5 of the first 110 seeds, and `r7_unknown_tail` 5 of 339.

## A mirror without a witness

In seed 526032125 at 46588aa, A kept its counter and had a torn block in a commit that the counter covered. B had rebooted on an
image from before the write, and counted as the proof. The acknowledged write was rolled back.

| Option | Verdict |
|---|---|
| A replica without a witness is never a proof | Every site power loss that tears a block would need an operator. |
| Treat it as an unknown tail if any member has a witness | It could then no longer fill that member's damaged map page. |
| Count a torn commit as lost | One flipped bit on each mirror would stop the whole group. |
| It is no proof if the version is damaged on a proven member | Chosen. That member's counter has already rolled back real tears, so only corruption costs an operator. |

That verdict was wrong after a start that crashed before its rollback: the next start looked only for that start's counter, and
a real tear needed an operator (seed 717010314 at 2a55612). A start now uses the newest counter in the drive's history.

The injector had withdrawn nearly all such faults, because it ignored the witness of a damaged copy. It now produces them.

In seed 501004682 with `--destroy-data`, the only `in_sync` replica had no witness, and merged with a `syncing` one whose copy of
an unacknowledged write was corrupted. It stored that version over its own intact content. It now lists the version as torn, under
the epoch of the merge, because any earlier epoch may have acknowledged a write that was not in a last commit.

Wrong guess about seed 508039640: log replay fills an unreadable sector with zeros, so the simulator's drive image shows it as
intact. A read of the block would still have failed. The image's own open had rewritten the last record and so repaired the
sector, after the running target had passed that step. Both hosts had lost power, so no witness survived: the excluded case.

In seed 601023240 at 74ae06a, two of three replicas rejoined in turn to drop a damaged half-write, and each copied it back from the
other over its suspect block: 40 epochs in 25 ms. A copy now waits for the source to drop it, as it already did for other blocks.

In seed 1010017028 at 2091dfe, one replica had a corrupted half-write, and its mirror listed that version as torn over the previous
content. A third replica copied the version from the first, so the previous content had one copy in a complete group, and was lost
with that drive. A copy now prefers the source that lists the version as torn.

A settled block without an intact copy was retried only once in each epoch, on the wrong assumption that only a new member can bring
one. In seed 1510018846 at 6cf8a0b a resent write repaired one replica, and the other stayed damaged. The retry now runs about every 10 s.

## A client as the last witness

If all hosts have rebooted, a restored mirror still disproves a damaged unsettled write. An attachment that had seen the write then
read old data, unless it was its newest, because C5 took the damaged replica for an intact merge source. This was found in the code
and confirmed by a unit test. The injector does not count clients as witnesses, so no seed produces it.

The group record now names the first damaged commit of a merge source. A real tear is above every commit that a client has seen,
and causes no refusal. Marking each source that registered a torn block was too wide: clients refused a whole group in 2 of
6,891 seeds with last-commit faults, although the block had stayed listed. The mark now needs a reported rollback, an
interrupted merge or a damaged map.

A mark on an incarnation that kept running was inherited by its next merge, so a client that had attached in between refused
an intact group (1 seed). A completed merge now keeps its own entry, and clients ignore merges before their accepted epoch.

## An unknown tail after a metadata recovery

A recovery from a backup rebuilds the groups but keeps the drive records. The stored count of discarded commits then matched the
drive's, so the replica lost its unknown tail and disproved an acknowledged write. The recovery now clears that count.

## Not solved


Format 1 stores each log entry and checkpoint page once. An unreadable sector in one that recovery needs, other than in the
last record, still fails the drive. A zeroed last header still looks unwritten, which only a witness or a mirror reveals.
