# A preempted node's write landed while a manager was late

**Found by** a tester, which is a model. It was a regression of the [timeout for a resuming export](io-had-no-timeout-without-a-manager.md).

**Symptom.** A shared export was preempted and had a planned restart, whose manager answered over 2 s late. A write of that time replaced the survivor's acknowledged block.

**Cause.** A command is bound to the write access at its arrival, and the `PendingAttachment` reported no preemption.

**Fix.** A shared export again accepts no request before its attachment has resumed. A second check at the resolution would miss the commands that wait for their data or in the gate.

**Cost.** After a planned restart, its IO has no timeout until a manager answers.

**Test.** `test_preempted_export_refuses_a_write_during_its_restart` in `tests/cluster/frontend/test_late_manager_after_restart.py`.
