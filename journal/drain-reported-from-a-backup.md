# A drain was reported from a metadata backup

**Symptom.** A tester, which is a model, found this on real processes.
During `target drain`, the manager restarted on a backup in which the targets had no replica, and the targets could not reach it for 4 s.
The command printed "drained". After the recovery each target had 3 or 4 replicas.

**Cause.** `is_drain_complete` accepts a `down` drive without dependent groups although the metadata is not verified.

`drive remove` had the same mistake: it took a needed drive out of the target's configuration before the manager refused the removal.

**Fix.** During an outage, a drain, `drive remove` and `drive replace` first send a volume query, which only a manager with verified metadata
answers, and then read the status again.

**Rejected.** The tester suggested waiting while the status has `no_quorum`. A manager with verified metadata reports that too, so the drain of a
dead, unused target would no longer end, and `cluster_stopped` hides that problem.

**Cost.** Two more requests, only during an outage.

**Tests.** In `tests/cluster/test_needed_drives.py`: `test_manager_on_an_unverified_backup_confirms_no_drain_and_unlists_no_drive`, and for the
rejected fix `test_drain_of_an_unused_target_ends_during_an_outage_with_verified_metadata`.

**Regression.** A second tester found that a manager of release 1.0.0 lacks the query's `limit`, so `drive remove` failed during every outage.
That release verifies no metadata, so its status is now used as it is. Test: `test_drive_is_looked_up_during_an_outage_under_an_earlier_release`.
