# The status advised a salvage that lost what a stopped target held

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** One mirror was in a planned stop and the other failed. The status named only the failed one, and the salvage
  marked every block as lost. It also ran while both complete copies were only sealed.
- **Cause:** The status and `check_salvage` considered no absent former or `syncing` replica.
- **Fix:** The status names them, and the command is refused until they return or `--assume-lost` names them. The same holds
  for a complete copy that is sealed, hung, silent or in a planned stop.
- **Test:** `tests/cluster/test_salvage_sources.py::test_salvage_is_refused_without_a_stopped_former_replica` and
  `test_salvage_is_refused_while_the_complete_copies_are_sealed`.
- **Cost:** One option. Tests and the simulated operator pass it for the drives that they have destroyed.
