# Fences on a full drive

**Problem.** A write that one replica accepts and a full one refuses is repaired into the full drive's reserve. Once that
was used up, F1 never completed, so nothing could attach to discard data. One in six runs on 2 MiB drives ended so.

| Option | Result |
|---|---|
| A larger reserve, or sending to the full replica first | The second was already in place. Neither bounds the writes in flight from many nodes. |
| Undo the write with a higher version of the old content | Unsafe. A slower write between the two versions is acknowledged as superseded, and lost. |
| The full replica stores the version without data | One restart of the mirror then leaves the block with no intact copy. |
| The holder rejoins, which drops the write | Does not help when both drives are full, and degrades a group for being full. |
| Report the fence without the repair | Looked safe: 25,000 seeds without any F1 repair showed no anomaly to a client. Wrong, see below. |
| Report it in an epoch whose reads compare exact versions | Chosen. No run is stuck any more. |

The counterexample to the plain skip came from the design's sampling model, 43 times in a million runs. A read after the
fence gets the old data from the lacking replica. Before its probe reaches the other, a second client repairs and settles
the block. The probe shows nothing unsettled, so the read returns the old value, and the fenced write takes effect after
it. An exact probe still shows the higher version. The flag is in the group record because an epoch change sets and clears
it for all reads at once. The rumur model has this case, and finds it without the flag.

A first version treated the exact probes like the reads of L2, and repaired every block that a `syncing` replica lacked.
Reads of acknowledged data then failed when that replica was full (2 in 5,000 seeds).

A merge also omits unsettled blocks that do not fit, since reads and R3 find them later.

## Reads that failed with "no space"

A read repaired before it returned, so it failed on such a block until space was freed. The simulator found that this included an
acknowledged block that was still unsettled when a full drive joined its group (1 in 12,000 seeds). A tester, which is a model,
listed it as a broken promise.

| Case | Fix | What it avoids |
|---|---|---|
| An `in_sync` replica lacks the write, and no fence has left it unrepaired | The read returns the lowest `in_sync` version (C6). | Nothing is stored, so no redundancy is lost. |
| Only a `syncing` replica lacks it | That replica stores the version without data (C6). | The rejected option above: the holder is `in_sync` and the replica cannot become so with such a block. The version supersedes no write, which would be acknowledged on one copy. |
| The write is fenced | The full replica refuses its repair, and zeroes the block on the holder (F8). | The unsafe undo above: no writer is attached, so there is no slower write. |

Zeroing the block on the full replica first was rejected on paper. That replica could leave, a read could return the write, and a
salvage could then prefer the zeros.

`test_full_drive_reads.py` and `FullDriveReadTest` show the fixes. The rumur model has C6 and F8. The cost is one request flag,
up to three more round trips for such a read, another copy pass for a replica that has omitted data, and up to 2 s for a fence on a
full drive. If the only complete replica is lost for good, a salvage cannot use an older copy of a block that C6 has let a read return.

F8 at first refused to run beside any writable attachment, so it never ran in a preemption, whose attachment exists before the fence. It now ignores
an attachment that is newer than the replica's join and has sent it nothing before this epoch, because that one has no earlier token
(`test_refused_write_is_readable_after_a_preemption`). A first version ignored only those newer than the epoch, and failed that test. F8 also repeats a failed probe.

**What remains.** `docs/internals/recovery.md` lists the reads that still fail. Beside a writer with an earlier token, a target cannot tell that none of
its writes is below the zeros. Three replicas cannot be zeroed at once, and earlier data cannot be restored without space.

## Whether a fenced write can take effect there

The simulator's G3 check of the disks skips an unrepaired volume, because its copies do differ. No client can observe that. While the
holder is a member, every read and partial write compares exact versions, and so returns the fenced write or fails. A whole write has a
higher version. Once the holder has left, its rejoin drops the write (E5), as after any fence in its absence. So either no read after the
fence returns the previous content, or none returns the write. The history check applies to these volumes and is sensitive enough: with
C6 wrongly allowed there, it reported G3 in 5 of 289 seeds with small drives. The model finds the same without `C6_UNREPAIRED_VOLUME`.
