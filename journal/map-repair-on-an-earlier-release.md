# A map repair on a target of an earlier release waited for a salvage

- **Found by:** A tester, which is a model, on real processes. The introduction of the map repair caused it.
- **Symptom:** Under an upgraded manager, a group on older targets stayed unavailable after both mirrors had lost the same map page.
- **Cause:** The older target runs the repair as an ordinary automatic salvage, which stops at the first block that it cannot prove.
- **Fix:** When it reports that, the manager continues with the same sources in a salvage that may mark blocks as lost. The report
  now also wakes the group. Skipping the repair on such targets would instead lose every page that a mirror can restore.
- **Test:** `test_group_on_targets_of_an_earlier_release_serves_beside_a_lost_page`.
- **Cost:** On such a target the result is that of `volume salvage`, which also marks the group's other unreadable blocks as lost.
