# A power loss made blocks torn that a full drive had refused

- **Found by:** A tester, which is a model, on real processes. The merge from former replicas (R11) caused it.
- **Symptom:** A full drive refused a write that its mirror held. The mirror was replaced just before the site lost power. Afterwards
  those blocks failed reads until an operator accepted them.
- **Cause:** The merge took the former replica's pending write. It did not fit, and a member without a witness lists such a version as torn.
- **Fix:** A merge skips a former replica's write that does not fit. Unless every member was restored, it was never acknowledged.
- **Missed at first:** Discards that did not fit kept the merge from ending, as a second tester showed. They are skipped too.
- **Tests:** `FullDriveMergeTest.Pending*`.
- **Cost:** A former replica does not protect a group whose members are all both restored and full.
