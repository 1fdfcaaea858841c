# The upgrade of a full drive stalls in a blocked rebuild

**Found by** a tester, which is a model.

**Symptom.** An earlier release had refused writes with "no space". `cluster restart` then timed out with `rebuild_without_space`.
Reads returned the right data.

**Cause.** A write that a full drive refuses can reach its mirror, and the restarted replica must copy it. The earlier release has
filled the file system, and left no reserve for that. The same steps pass on a drive that the current release has filled.
A drive of release 1.0.0 that scattered discards have filled stalls too, because it refuses the copy of a discard.

**Not fixed.** The copy needs space. It completes once the file system has grown, or data is discarded.

**Test.** The expected failure `test_full_target_rejoins_after_an_upgrade`. It is not strict, because the copy sometimes fits.
