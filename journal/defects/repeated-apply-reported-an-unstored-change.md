# A repeated `volume apply` reported a change that no drive had

**Found by** a tester, which is a model, on real processes.

**Symptom.** With both targets of a volume down, `volume apply` timed out. Its repetition said that the volume already matches, and a
metadata recovery then lost the change.

**Cause.** The command compares with the manager's record, which changes before the drives confirm it.

**Fix.** The metadata marks a record as unconfirmed until the drives have it, and the listing shows that. For such a volume, `apply` sends
an update without settings, which waits for the drives. If an earlier release leads or has made the last change, the state can be unknown;
`apply` then sends that update too, and reports only its failure.

**Rejected.** The leader's own stored version starts at 0 in each term, so it would report every unavailable volume as changed. A second
tester, also a model, found two gaps in the first fix. A leader of 1.2.0 changes a record without the mark, so its absence counts only from
feature level 4 on. And a record from a forced recovery matched, although the missed drives had a newer one. It is now unconfirmed until the
volume has served, and an update without a change does not outrank those drives meanwhile.

**Cost.** One more record is written after each creation and update.

**Test.** `test_repeated_apply_waits_until_the_drives_have_the_change`, `VolumeIdentityTest.ChangeOfAnEarlierLeaderIsNotListedAsConfirmed`
and `RecordOfAForcedRecoveryIsUnconfirmed`.
