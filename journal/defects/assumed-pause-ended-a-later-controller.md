# An assumed pause ended a controller that had connected after it

**Found by** a tester, which is a model. It was a regression from [the doubt of new clocks](new-clock-of-a-target-hid-or-faked-a-pause.md).

**Symptom.** All targets rebooted while an export had no host. The next remote host lost its controller 1 s after the connect.

**Cause.** The controller's first probe revealed the new clocks, and the pause that was then assumed counted against it.

**Fix.** If the total is unknown after that probe, the controller ignores the one assumption that ends this state.

**Rejected.** Counting only from the end of that state. With silent targets or no manager, a real pause could then go uncounted for any time.

**Cost.** None.

**Test.** `test_new_clocks_of_the_targets_end_only_a_controller_that_precedes_them` in `tests/cluster/frontend/test_target_clocks.py` failed before the fix.
