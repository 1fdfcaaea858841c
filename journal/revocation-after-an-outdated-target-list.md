# The return of the listed targets ended the doubt of a forced recovery

**Found by** a tester, which is a model, on real processes. A forced recovery reached only a target with an outdated target list. The listed
targets returned, and `credential revoke` succeeded while the node kept writing on two targets that the list lacked.

**Cause.** 9708d5a7 took the return of all missed drives for a complete recovery. Their own lists may name further targets.

**Fix.** That commit is undone. A registration carries no target list, and its revision rises also without a change of the list, so it cannot
show that the recovery had the newest one.

**Test.** `OutdatedTargetListTest.ReturnOfTheListedTargetsDoesNotCompleteARevocation`.

**Cost.** `credential revoke`, `node fence` and `cluster stop` act but fail until `confirm-metadata`, also if every target has returned.
`test_revocation_succeeds_after_the_missed_targets_have_returned` is expected to fail again.
