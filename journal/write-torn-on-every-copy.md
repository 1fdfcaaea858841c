# A plain power loss left a block unreadable

## Symptom

A tester, which is a model, showed it on real processes. A site power loss tore one unacknowledged write on both mirrors.
Everything returned, and the block failed reads until an overwrite or `--accept-torn-blocks`.

## Cause

With one write for each commit, a torn record equals an acknowledged one that was corrupted later.

## Fix

After a record is durable, a second durable write names it in the watermark, and only then do replies go out. Opening drops a
damaged record above the watermark, with its commit sequence, so witnesses and clients see a drive on which it never began. A log
that ends below the watermark is an unknown tail. A damaged watermark proves nothing, and the record's blocks are torn as before.

An empty successor record would prove the same, but needs log space on a full drive, and a zeroed one would look unwritten.

## Tests

`test_unacknowledged_write_torn_on_both_mirrors_leaves_a_readable_block` and `LogWatermarkTest`. `StoreCrashProperty` now
accepts no torn block or unknown tail after a power loss.

## Cost and limits

Each write waits for two durable drive writes in turn instead of one, and each commit writes one more write unit, always to the same sector.
Against 7ba0b0d, together with format 2, in three runs: on a virtual disk 52,000 instead of 73,000 IOPS, and a median of 541 instead of 254 µs
at depth 1; on tmpfs 234,000 instead of 241,000, and 43 instead of 37 µs.

If a drive loses the completed write of the watermark and also corrupts that record, the commit is rolled back without a trace.
Drives keep the earlier behaviour at feature level 1.
