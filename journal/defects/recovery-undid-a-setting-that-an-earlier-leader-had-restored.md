# A recovery undid a setting that an earlier leader had restored

**Found by** a tester, which is a model, on real processes. It is a regression of the content version, which [its checksum](recovery-reverted-a-change-of-an-earlier-leader.md) did not cover.

**Symptom.** During an upgrade, a leader of 1.2.0 removed a protection, a target died, and the leader set the protection again. A complete recovery left the volume unprotected.

**Cause.** The content matched its checksum again, and so had its old content version. The descriptor in between counted with its higher state version.

**Fix.** Only a recovery raises the state version of outdated content, and it always starts a new generation. So a record with a checksum counts with its state version while both
versions are in one generation.

**Remainder.** If the record has also passed through an earlier recovery since its last change by this release, the same sequence under a leader of 1.2.0 still loses the
setting (`KnownIssueOfEarlierLeaders`). A reviewer, which is a model, has named a fix that was not built: take the highest state version of each generation first, and compare
only those by content version.

**Cost.** None.

**Test.** `EarlierLeaderTest.RestoredSettingOutranksTheOneBetween`, and the tester's script.
