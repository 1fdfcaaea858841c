# The salvage guard forgot a sealed or silent complete copy

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** `volume salvage` ran without `--assume-lost` and lost every block, once the sealed mirrors had exited or the paused
  ones had been silent for 15 s.
- **Cause:** The guard needed an open session of the drive's target.
- **Fix:** While that target is absent, the guard also counts a stored seal, and a silence that no exit has followed. The
  metadata stores that, because a new leader would otherwise forget it.
- **Tests:** `test_salvage_is_refused_while_the_complete_copies_are_sealed`,
  `FailoverTest.SalvageIsRefusedAfterTheSessionOfTheCompleteCopyHasTimedOut` and
  `NewLeaderRefusesASalvageWhileTheCompleteCopyIsSilent`.
- **Cost:** A host that died silently needs `--assume-lost` too. A target that vanishes while no manager leads counts as crashed.
