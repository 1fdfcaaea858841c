# A suspect block of the successor stopped an automatic salvage

- **Found by:** The simulator, with the seeds 8400106817 (`--destroy-data`), 8600209479 and 8600297730. ddc0751 caused it.
- **Symptom:** The mirror of an evicted replica failed, and the automatic salvage could not prove one block. The group needed an operator.
- **Cause:** The successor was a former replica that had missed its deletion. The manager had no history of it, took it for blank, and
  skipped the handover. Its rejoin had made a block suspect, and the salvage could not tell that from a damaged map page.
- **Fix:** The suspect run of a rejoin keeps the epoch of the dropped write. It shows that the replica has stored no write of the block
  since it joined. The manager also waits for the successor's activation. All three seeds pass with the first change alone, applied to f7bb60d.
- **Not covered:** A successor of an earlier release, or one that returns with a damaged map, still stops that salvage.
- **Tests:** `ReturnedSuccessorTest`.
- **Cost:** None.
