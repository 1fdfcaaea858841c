# A damaged map page lost writes that the `syncing` replica had

**Found by** a tester, which is a model, on real processes.

**Symptom.** A dead mirror was removed during the rebuild, and a map page of the complete replica was then damaged. No repair started. Its 113 blocks were marked as lost,
and the copy replaced the intact blocks of the replacement with those marks.

**Cause.** A map repair, and the protection of suspect blocks before it, required another drive that had once been complete. A `syncing` replica proves the blocks that it
has received without one.

**Fix.** All three conditions, including that after a merge, now use the salvage's own test of whether a drive may prove blocks.

**Cost.** The group is unavailable during that repair, and while such a drive is absent.

**Test.** `test_map_repair_uses_the_replacement_of_a_removed_target`, which was an expected failure.
