# A second recovery deleted newer replicas

**Symptom.** A tester, which is a model, found this on real processes.
Release 1.0.0 ran a forced recovery on the former replicas of a group. After the upgrade the two current ones returned, with groups that proved the
metadata stale. A plain `recover-metadata` succeeded, the leader deleted them, and all 64 blocks read old data.

**Cause.** The recovery had no counterpart of the leader's [rule for unlisted margins](recovery-by-an-earlier-release.md), and chose the higher epoch.

**Fix.** The recovery is refused if an unlisted drive has a record within such a margin that has two replicas and shares none with the later record.
`--allow-missing-targets` overrides that, because the records of former replicas can look the same, and their drives may hold the only copies of other groups.

The first version needed a target list. The tester showed that none exists if the missed targets start together with the upgrade, so the stale metadata now replaces it.

**Limits.** Nothing lists the drives at feature level 1 if the metadata is lost again. An operator who passes the flag at once, for another absent target, gets no warning.
The check omits a record that shares a replica, which has later writes only if that replica was restored from an image.

**Cost.** After a recovery by an earlier release, a returning drive with such a former replica makes the flag necessary.

**Tests.** `MissedMarginTest`.
`KnownIssueOfMissedMargin` has the expected failures for the two limits that delete replicas.
