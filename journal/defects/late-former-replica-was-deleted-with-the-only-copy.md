# A late former replica is deleted with the only copy of a write (open)

**Found by** a reviewer of [the bounded wait](restored-members-ignored-a-late-former-replica.md), which is a model.

**Symptom.** Both members were restored from images that lacked a resent write. The former mirror that had it returned after the wait of 60 s, and was deleted.

**Cause.** The merge after the timeout leaves no trace of the replica that it has not read, so that returns as any former replica.

**Attempt, undone.** Commit 55121408 listed the epochs of such a merge as unverified (M6), so that the replica returned as a diverged one. The test passed, and
`recover-metadata --set-aside` recovered the write. It was undone for these reasons:

- Ordinary faults look the same: a target fails, both members reboot, and it returns over 60 s after them. Until an operator ran `delete-diverged-replicas`, that drive took no
  replica of the group, and `node fence`, `credential revoke` and `cluster stop` reported errors.
- A diverged replica is no source. A tester, which is a model, lost data after ordinary faults in two ways: a corrupt block was not repaired from the returned replica,
  and a salvage marked 98% of a volume as lost although that replica had it.
- Simulator seed 1088 failed with a diverged replica that no fault or statement explains. To accept that would have been a new exemption.
- Reads still returned the old data. The replica was still deleted if it had stored an activation that omits it, if a fence had followed the write, or after `confirm-drives`.

**Left to try.** A state of its own: kept, never rejoined, listed by the status, still a source of repairs and salvages, and no obstacle to any command. It needs a new field in the records.

**Test.** `KnownIssueOfLateFormerReplicas.OnlyCopyOfTheWriteIsNotDeleted` is expected to fail.
