# A salvage ran without sources that it had been requested with

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A source paused for 2 s just after the command, and the group was salvaged from a blank drive. Groups that
  only waited in a cold start stayed marked for a minute. A command that was resent after a crash of the manager ran without
  a source that had stopped since.
- **Cause:** The request was a flag on every unavailable group, and the planner used whichever drives were reachable later.
- **Fix:** Groups in a cold start are skipped. The request records the incarnation of each source, and is cancelled before
  any further step if one leaves, restarts or returns. A resent command is [checked
  again](salvage-without-a-stopped-source.md).
- **Test:** `tests/cluster/test_salvage_sources.py::test_salvage_does_not_continue_without_a_paused_source` and
  `test_salvage_skips_a_group_in_a_cold_start`.
- **Cost:** The operator repeats the command after such a change.
