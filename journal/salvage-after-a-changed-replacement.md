# A salvage lost whole groups after their replacement had changed

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** After `target stop --rack`, or a restart of the temporary replacement, one other target was destroyed. The
  salvage lost every block of some groups, although all other drives were intact.
- **Cause:** The targets of a rack stopped in turn, so one became the replacement of another. The manager forgot what a
  `syncing` replica had received once it left or rejoined, and a salvage needed two sources with adjacent epochs. The
  deferral kept that gap open.
- **Fix:** A stop marks all its targets in one step. A deferral ends when the only complete copy may be the only holder of a
  write. Each assignment stores the intervals of epochs in which it received every write, each with its incarnation for E6.
  The salvage checks for each block that the sources without a suspect or resent version cover all epochs.
- **Rejected:** Raising the oldest source's `complete_through_epoch` over the chain returns old data where a rejoin has made
  the block suspect. A closed interval proves no block by itself, because a later epoch may have overwritten it.
- **Test:** `tests/cluster/test_planned_stop.py::test_rack_stop_places_no_replacement_in_that_rack` and
  `test_deferral_ends_when_the_replacement_is_lost`,
  `tests/cluster/test_salvage_sources.py::test_salvage_connects_successive_replacements`, and `SalvageHistoryTest`. The
  oracle of the simulator now follows such chains too.
- **Simulator:** With the intervals withheld, `--destroy-data --faults target_loss,target_crash,planned_stop,blank_only_copy`
  failed 2 of its first 144 seeds. Both pass with the fix.
- **Cost:** Optional fields in the metadata and the salvage record. A restart of the replacement starts the rebuild during a
  planned stop. Such a salvage is refused while a connected target runs an older release. A record still has at most five
  sources, so a longer chain of different drives proves nothing.
