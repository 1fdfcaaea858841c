# The 18th map repair during one rejoin lost its blocks

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The last complete copy lost one map page after another while its mirror rejoined. From about the 18th page on,
  the blocks became lost although the mirror had them.
- **Cause:** Each repair ends with a rejoin of the mirror, which closes one interval of received epochs. The manager kept 16 intervals,
  and dropping the oldest broke the chain from the mirror's last complete epoch.
- **Fix:** At that limit it joins two adjacent intervals of one incarnation. A plain join is unsound: a resent write may have replaced a
  block that the rejoin between them had made suspect. The interval therefore keeps its first end too, and the salvage distrusts an
  unsettled version that was applied after the first end and created up to the last. Earlier releases see only the first interval.
- **Tests:** `test_rejoining_mirror_restores_the_pages_of_many_successive_repairs` and
  `SalvageHistoryTest.JoinedIntervalsProveNoBlockThatARejoinBetweenThemHasHidden`.
- **Cost:** One optional field.
