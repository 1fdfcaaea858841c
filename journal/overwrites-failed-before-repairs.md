# A few corrupt blocks failed the overwrites of a full drive

**Found by** a tester, which is a model, on real processes.

**Symptom.** 22 corrupt blocks in 22 log zones of one full mirror gave bursts of "no space". With both copies corrupt the errors lasted, and the overwrites of
those blocks failed too.

**Cause.** A full drive [retains the zone](corrupt-blocks-exhaust-free-zones.md) of each block that evacuation cannot copy. The repairs that free those zones began up to 5 s later,
and no write waited for them. An overwrite may use the reserve of those repairs, but it looked up its block only on a drive without any free capacity.

**Fix.** A write that finds no space beside retained zones waits for up to 2 s, and the damaged blocks are reported within 200 ms.
A wait that frees no zone is not repeated. At first each new damage started one, which delayed the reads of a drive with mass corruption.
A write of one block is looked up whenever a zone is retained.

**Wrong guess.** The wait alone still failed in 4 of 24 runs. The scrub's read spans the rest of a segment, and queued behind the waiting write, with the repairs behind it.
The scrub now pauses during the wait. Letting the write leave the store's order was rejected, because a fence relies on that order.

**Tests.** `FullDriveCorruptionTest`. The tester's script passed 32 of 32 runs with one corrupt mirror, and 12 of 12 with 40 concurrent writes.

**Cost.** Such a write takes up to 2 s longer, also if it then fails.

**Open.** Blocks without an intact copy keep their zones (`KnownIssueOfFullDrives`). A repair that overlaps a waiting write cannot start before that write ends.
