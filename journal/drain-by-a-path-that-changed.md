# A drain by path reported success after the path had changed

**Symptom.** A tester, which is a model, restarted a target with another path to a draining drive. `drive drain` printed "is drained" while five groups needed the drive.

**Cause.** Each poll matched the path again, and no match counted as complete.

**Fix.** The command replaces the path by the drive's UUID before it starts the drain. A drive that the status omits during an outage is not drained either.

**Regression.** The first version also resolved the path of a `duplicate`, and so drained its original, as another tester found. `drive remove` and `drive replace`
had always done that. No command selects a refused drive now (`test_path_of_a_duplicate_does_not_select_its_original`).
That at first also hid a dead drive with a foreign one at its path (`test_dead_drive_can_be_replaced_while_a_foreign_one_has_its_path`).

**Cost.** One more status request.

**Test.** `test_drain_by_path_follows_its_drive_to_another_path`.
