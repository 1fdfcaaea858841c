# Targets that release 1.0.0 had missed were reported as diverged

**Symptom.** A tester, which is a model, found this on real processes.
Release 1.0.0 ran a forced recovery without two of five targets, which returned after the upgrade with the only copies of three groups.
The status called them `drive_diverged`, and advised a format or a salvage. Commit e9f080d asked for `recover-metadata`.

**Cause**, from reading. Since commit 5722dc6, `detect_diverged_shard` sets an unlisted shard aside before its newer epochs mark the metadata as stale.

**Fix.** A shard that proves the metadata stale is [exempt](recovery-by-an-earlier-release.md). A second tester confirmed that on real processes.

**A remaining case**, from that tester. A shard with two drives proved nothing stale: the metadata listed the drive with the only complete copy, and the
other drive had it set aside. `volume salvage` was accepted while that target was connected, and lost 114 of 1,024 blocks.
A salvage now needs `--assume-lost` for a complete copy on a target with a diverged shard. Once the diverged drive is taken out, as the status advises,
all blocks return. Using such a shard was rejected, because the leader would delete the replicas of its unlisted drive.

**Test.** `RestoredMetadataTest.SalvageAwaitsTheCompleteCopyOnADivergedShard`.

**Still open.** That shard is still `drive_diverged` (`KnownIssueOfUnlistedDrive`). The groups of missed targets of release 1.0.0 need
`confirm-metadata --accept-unproven-groups` even after a second recovery with all targets (`KnownIssueOfMissedTarget`).
