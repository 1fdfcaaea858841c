# Targets that release 1.0.0 had missed were reported as diverged

**Symptom.** A tester, which is a model, found this on real processes.
Release 1.0.0 ran a forced recovery without two of five targets, which returned after the upgrade with the only copies of three groups.
The status called them `drive_diverged`, and advised a format or a salvage. Commit e9f080d asked for `recover-metadata`.

**Cause**, from reading. Since commit 5722dc6, `detect_diverged_shard` sets an unlisted shard aside before its newer epochs mark the metadata as stale.

**State.** Open, with no attempt and no test. That commit stays, because without it the leader deletes newer replicas with no command.
