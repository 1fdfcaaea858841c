# A drain was reported from a metadata backup

**Symptom.** A tester, which is a model, found this on real processes.
During `target drain`, the manager restarted on a backup in which the targets had no replica, and the targets could not reach it for 4 s.
The command printed "drained". After the recovery each target had 3 or 4 replicas.

**Cause**, from reading. `is_drain_complete` accepts a `down` drive without dependent groups although the metadata is not verified.

**State.** Open, with no attempt and no test. The tester suggests waiting while the status has `no_quorum` or `metadata_unusable`.
