# A planned stop ended the majority beside two dead targets

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two of five targets were being rebuilt. `target stop` of a third succeeded, and fences, failovers and volume changes then waited.

**Cause.** Only stopping voters could leave. The two running targets were no majority of the four that would remain, so none left.

**Fix.** If the stopping voters are not enough, absent ones leave too, in the same change. That needs a majority of the old voters and of the new, as each
change does.

**Cost.** Those targets vote again only after they have returned and stored a revision. With three targets, of which one is dead, a stop still ends the
majority: fewer than two would remain.

**Test.** `PreparedStopTest.StopBesideTwoDeadTargetsLeavesAMajority`, which failed without the fix.
