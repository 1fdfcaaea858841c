# A second recovery reverted a change of an earlier leader

**Found by** a tester, which is a model, by reading, and then shown by another on real processes. It is a regression of the content version.

**Symptom.** During an upgrade, a forced recovery restored an outdated volume record, and a leader of 1.2.0 then resized the volume. When the missed drives had
returned, the complete recovery chose their record, and so reverted the resize.

**Cause.** An earlier release keeps the content version as an unknown field, and does not raise it.

**Fix.** Below feature level 4, the record has the checksum of the content to which its version belongs. If the content differs, the state version stands for it, as for a
record without a content version.

**Rejected.** Writing no content version below level 4 brings back the bug that it fixed, which needs no earlier leader.

**Cost.** 6 bytes in each record that changes during an upgrade.

**Test.** `VolumeIdentityTest.ChangeOfAnEarlierLeaderOutranksARecordThatARecoveryMissed` compares records that the manager has written. It failed with the checksum ignored.
`test_second_recovery_keeps_the_resize_of_a_previous_leader`, by the tester, runs the sequence with processes of both releases, and failed without the fix.
