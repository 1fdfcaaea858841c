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

**What remains.** A read must repair before it returns, so it fails with "no space" on such a block until space is freed.
That includes an acknowledged block that was still unsettled when a full drive joined its group (1 in 12,000 seeds).
