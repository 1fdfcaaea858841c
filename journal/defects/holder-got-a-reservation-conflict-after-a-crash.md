# The holder of a reservation got a conflict after a daemon crash

**Found by** a tester, which is a model.

**Symptom.** An exclusive export had once lost its write access, and regained it. After a crash with a late manager, each write that waited for the manager got a reservation conflict.

**Cause.** Such a write is bound to the saved access generation, which only a planned restart saved.

**Fix.** An exclusive export saves its generation at each change. Only its own node's commands change it.

**What remains.** A crash during the command that takes the access away still aborts the writes that wait after it.

**Cost.** One save of the daemon's state for each loss of access.

**Test.** `test_export_that_has_regained_its_access_accepts_a_write_after_a_crash` in `tests/cluster/frontend/test_late_manager_after_restart.py` failed before the fix.
