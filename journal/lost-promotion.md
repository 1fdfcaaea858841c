# A finished copy counts as incomplete if its promotion is lost (open)

- **Found by:** The simulator, in seeds 10100019226 and 10100024188 (`--destroy-data`) at b494ea7d. It was not run on real processes.
- **Symptom:** The manager activated the epoch that promoted a replica, and the metadata was lost before any target stored that. The mirror was then
  destroyed. The salvage marked blocks as lost, although the remaining replica was complete.
- **Cause:** Only the metadata records a finished copy. The drive's last active record lists it as `syncing`, so R5 proves only the blocks that it has
  received since it joined, and none that was never written or that it already had.
- **Fix:** None was tried. The drive would have to store the end of its copy, and a recovery would have to trust that, which is a new format and a new proof.
- **Test:** `KnownIssueOfLostPromotion.SuccessorThatHasFinishedItsCopyServes` is expected to fail.
