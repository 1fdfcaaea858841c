# A metadata recovery forgot a former replica that disconnected during its commit

- **Found by:** The simulator, in 1 of 6,000 seeds with selected faults, once its oracle no longer excused every block that is lost after replaced metadata.
- **Symptom:** A target crashed during the commits of `cluster recover-metadata`. A later salvage lost every block that only its former replica had.
- **Cause:** The recovery built the groups, committed once, and then listed the drives of the connected targets. The drive was then neither
  reported nor missed, so it had no record, and loading the group dropped its history.
- **Fix:** All records are encoded before the first commit.
- **Test:** `RecoveredSalvageTest.FormerReplicaThatCrashesDuringTheCommitStaysACompleteSource`.
- **Cost:** None.
