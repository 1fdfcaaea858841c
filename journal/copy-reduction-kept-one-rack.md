# `--copies 2` left both copies in one rack

- **Found by:** Two testers, which are models, on real processes.
- **Symptom:** Every group spanned two racks with three copies. After the reduction, a quarter to a half were in one rack.
- **Cause:** `remove_surplus` dropped the last replica of the record, whose order restarts change.
- **Fix:** It drops the source of a move, then a draining or slow replica, then one that shares a rack.
- **Test:** `ReplicaDistributionTest.ReductionKeepsTheCopyInTheOtherRack`.
- **Cost:** None.
