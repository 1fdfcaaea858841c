# A finished copy counted as incomplete after its promotion was lost

- **Found by:** The simulator, in seeds 10100019226 and 10100024188 (`--destroy-data`) at b494ea7d. It was not run on real processes.
- **Symptom:** The manager activated the epoch that promoted a replica, and the metadata was lost before any target stored that. The mirror was then
  destroyed. The salvage marked blocks as lost, although the remaining replica was complete.
- **Cause:** Only the metadata recorded a finished copy. The drive's last active record listed it as `syncing`, so R5 proved only the blocks that it had
  received since it joined.
- **Fix:** The install that promotes a finished copy stores `finished_copy_epoch`, and the next install clears it. A recovery whose newest record has
  that epoch marks the copy as complete, as the lost metadata had. The replica still needs its own proof (E6), and M5 still decides about later epochs.
- **Tests:** `LostPromotionTest` and `RecoveryTest.InstallThatPromotesAFinishedCopyIsReportedUntilTheNextInstall`. The model does not cover it.
- **Cost:** One optional field in the replica's record. A copy whose promotion was never installed still counts as incomplete.
