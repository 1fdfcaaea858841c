# A recovery awaited a removed and revoked target

**Found by** a tester, which is a model, on real processes.

**Symptom.** `recover-metadata` refused the revoked target, and after its stop refused to continue without it.

**Cause.** Each target that registers with volumes is awaited from then on, and only its name was stored.

**Fix.** The serial of its credential is stored too. It is not awaited if the drives record that serial as revoked, and their complete target list lacks the
target.

**Rejected.** The target list alone is not enough: after a forced recovery, an unlisted target can have the only copy of a volume. A removed target that is not
revoked, and has registered, therefore still needs `--allow-missing-targets` once it has stopped.

**Cost.** One serial for each target while the metadata is lost.

**Test.** `test_recovery_can_be_repeated_without_a_removed_and_revoked_target`, the former expected failure.
