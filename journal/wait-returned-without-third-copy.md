# `cluster wait` returned without the third copy

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** After `volume update --copies 3`, the health stayed `ok` with two copies while a move ran, and for ever if
  the group had an unreadable block.
- **Cause:** Both postpone the change of the count, and the health compared with the count of the active record.
- **Fix:** The health compares with the count that the volumes ask for. An unreadable block postpones only a reduction.
- **Test:** `ReplicaDistributionTest.GroupIsDegradedWhileAMovePostponesTheThirdCopy` and
  `UnreadableBlockDoesNotPostponeTheThirdCopy`.
- **Cost:** None.
