# The page of a dead target listed no volume

**Found by** a tester, which is a model, in a browser.

**Symptom.** "No matches" stood below a problem of that target which named every volume.

**Cause.** The filter read the active records, which drop a target at its failover. The problem reads the assignments, which last until the group is whole.

**Fix.** The filter reads the assignments too, also for `volume list --target`.

**Cost.** None.

**Test.** `test_page_of_a_dead_target_lists_the_volumes_that_lost_a_copy`.
