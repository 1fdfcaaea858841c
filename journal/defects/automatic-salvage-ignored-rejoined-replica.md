# The loss of a mirror needed an operator after an evicted replica had rejoined

**Found by** a tester, which is a model, on real processes.

**Symptom.** An evicted drive passed its probation and rejoined as `syncing`. Its mirror then died, and the group waited for `volume salvage`, which lost nothing.

**Cause.** `find_handover_pair` skipped every drive that the record named, although a rejoin only hides blocks.

**Fix.** The conditions of an automatic salvage are now one rule, in `automatic_salvage.cpp`: drives that have stayed up cover every epoch since a replica was
complete, and one of them is a running member. The targets still prove each block, so a wrong start costs a wait and no data.

**What failed.** The first version also started while a map repair waited for an absent source, because the rejoined mirror covered every epoch. It lacked the same
page, so the group then waited for an operator. `test_stopped_replica_restores_the_page_that_merging_mirrors_have_lost` showed it. A damaged last copy now starts only a map repair.

**Cost.** An automatic salvage starts in more cases in which the mirror only restarts for over 2 s. The mirror then [takes it over](automatic-salvage-ignored-returned-mirror.md).

**Test.** `AutomaticSalvageTest.UsesAnEvictedReplicaThatHasRejoined` in `tests/unit/client/automatic_salvage_test.cpp`.
