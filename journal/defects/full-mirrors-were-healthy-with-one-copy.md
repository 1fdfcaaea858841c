# Full mirrors were healthy although blocks had one copy

**Found by** a tester, which is a model, on real processes. The manual had described it.

**Symptom.** Two full mirrors lost power, each with damaged map pages for other blocks. After the merge both were `in_sync` and the health was `ok`. The loss of one target then lost 179 of 4,096 blocks.

**Cause.** If all mirrors are full, a merge stores the versions that do not fit without their data. Nothing recorded that, so only a read or the weekly scrub restored them, even after the
merge itself had freed the space of the damaged pages.

**Fix.** The replica stores a record `omitted-data/GROUP` before the first such block, and when the repair of a settled block lacks space. While the record exists, the replica scans its map and
repairs those blocks, at intervals of 0.5 to 8 s, and its drive's report lists the group. The manager then reports the group as degraded, and refuses a planned stop of the mirror.

**Rejected.** The list of unreadable blocks is durable and retries too, but it means "no member has the data": it disables evictions and local moves, and tells the operator to restore a backup.

**Not covered.** A block that 1.2.0 has left in this state is counted only once a read, `volume verify` or the scrub has tried to repair it. A slow mirror may still be evicted; it then stays as a former replica.

**Cost.** One commit for each record, and scans of the group's map while it exists. A full cluster in this state refuses `cluster restart` until there is space.

**Tests.** `FullMirrorsMergeTest.BothReportTheirMissingDataAndRestoreItOnceItFits` and `StatusTest.ReplicaThatLacksDataDegradesItsGroupAndKeepsItsMirrorRunning`.
