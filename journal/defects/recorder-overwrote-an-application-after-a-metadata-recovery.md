# The recorder overwrote an application after a metadata recovery

**Found by** a developer, which is a model. It was the stated remainder of the recorder's exclusion.

**Symptom.** After a metadata recovery, an application could attach beside a running `history record`. A preempted recorder with `--reattach` also returned, and
overwrote what an application had written before the recovery.

**Cause.** Only the metadata knew the kind of each writer, and when the last application had detached.

**Fix.** The kind is part of the attachment record, which the targets keep. The ended attachments cannot be recovered, so a recorder whose new attachment is from another
generation of ids inspects the volume again before it writes. Its attachment excludes applications during that inspection.

**Rejected.** Refusing every attach whose inspection precedes the recovery would stop the recorders of a fault test.

**Cost.** The 3 bytes of each writable attachment also go to the targets. A recorder reads its volume once more after a recovery.

**Remainder.** A manager or an application of an earlier release knows no kind, and excludes nothing.

**Test.** Two tests of `tests/cluster/operations/test_recorder_exclusion.py` with `after_a_metadata_recovery` in their names. Both failed without the fix.
