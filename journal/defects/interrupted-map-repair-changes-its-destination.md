# An interrupted map repair on full drives waited for an operator

**Found by** a tester, which is a model, on real processes.

**Symptom.** A map page was damaged on both full replicas, and a target restarted during its repair. The whole group then stayed unavailable, and its third replica logged
"no source proves".

**Cause.** The epoch that continued the repair moved its destination to a drive with free space, as an operator's salvage does. Only the replica with the damaged map may mark blocks as lost in
an automatic salvage, so the new destination stopped at the first block of the page.

**Fix.** A map repair keeps its destination until that reports a lack of space, like any other automatic salvage. Its marks need no space for data, and its restored blocks have a reserve.

**What remains.** If the restored blocks exceed that reserve and another block of the pages has no source, the group still waits for `volume salvage`.

**Cost.** None.

**Test.** `test_other_pages_are_readable_after_an_interrupted_map_repair`, which was an expected failure.
