# The recorder overwrote the data of an application

**Found by** a tester and a review of changed checks, both by models.

**Symptom.** `history record` on the wrong volume destroyed the versions that a salvage had preserved. With no fault, it also overwrote what an attached
application wrote after the recorder's start.

**Cause.** The inspection skipped unreadable blocks, on the assumption that they have no data. It also ran once, and nothing kept it true.

**Fix.** Unreadable blocks refuse the volume unless `--overwrite-unreadable-blocks` is passed. A writer tells the manager whether it is a recorder, and the two
kinds exclude each other. A recorder's attach names the attachment of its inspection, and is refused if an application's attachment has ended since. That covers
`--reattach` after a preemption. The recorder also checks that the name still leads to the inspected volume.

**Rejected.** Watching for other attachments in the recorder leaves the time until it learns of one. A label on volumes for recording would refuse every
existing use. Counting an unknown attachment as an application would stop recorders during an upgrade and after a recovery, which is when they are used.

**Cost.** 3 bytes of metadata for each writable attachment, and one number for each volume. The kind of an attachment from an earlier release, or from before a
metadata recovery, is unknown, and excludes nothing.

**Test.** `tests/cluster/operations/test_recorder_exclusion.py`.
