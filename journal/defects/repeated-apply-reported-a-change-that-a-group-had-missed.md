# A repeated `volume apply` reported a change that a group had missed

**Found by** a tester, which is a model, on real processes.

**Symptom.** One group of a volume was down, and its record did not fit in the target list. `volume apply` failed after 25 s, and its repetition said at once that the volume matches.
A forced recovery then lost the setting.

**Cause.** The [rule for missed changes](forced-recovery-lost-a-change-that-a-group-had-missed.md) was added to the command's wait, but not to the mark that `volume apply` reads. One group sufficed to clear that mark.
The same happened if no majority had stored the list.

**Fix.** The mark stays until all groups have the change, or a command has seen a majority store it. A leader of an earlier release sets no mark, so one group still confirms its changes.

**Cost.** The repetition fails too, until the group returns.

**Tests.** `MissedChangeTest.ChangeThatDoesNotFitIsUnconfirmedUntilTheGroupReturns` and `ChangeIsUnconfirmedUntilAMajorityHasIt`, which failed without the fix, and the tester's script.
