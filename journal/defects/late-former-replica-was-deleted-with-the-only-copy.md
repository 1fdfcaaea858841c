# A late former replica was deleted with the only copy of a write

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

**Fix.** A group that restarts without a witness records the replicas that it still lists as resend sources. When such a *late source* is up, it lists its unsettled versions,
and the lock owner returns those that it lacks. Usually there are none, and the replica is deleted a moment later than before. Otherwise it stays, the status lists `late_writes`
with the ranges, and the comparison repeats every 30 s, so that an overwrite or a resend ends the problem. `volume salvage --restore-late-writes` lets it rejoin without hiding
those versions, and the ordinary repair spreads them. `--discard-late-writes` deletes it.

Unlike a diverged replica, it blocks no attach, fence or drain, and repairs unreadable blocks. Only a removal, an erasure and the last-copy check of `drive format` refuse its drive. The list is in the group's record and not in the assignment, so an absent drive is
not awaited by a salvage. The comparison ignores fences, which also covers a write that the merge has skipped because of one.

| Rejected | Why |
|---|---|
| Apply the write at the return | In the harmless history it is a failed write, which must not appear after its fence or replace a later partial write. |
| Mark the block as lost | Reads would fail after the loss of a target and a power loss, until an operator acts. |
| Copy the versions to the members' version namespaces, and delete the replica | A review by a model proposed it. Those slots exist only under a lost mark: a settled block frees them, and no copy carries them. It would also end the first case below, and is the next step. |
| Never let it rejoin | That lost data in the first attempt, and would leave a small cluster without a copy. |

**What remains.** Reads return the old data until the restore; that is [the boundary](restored-members-ignored-a-late-former-replica.md). The only copy is still dropped in these cases:

- Before the decision, the group has an unreadable block, or lacks a copy and has no other drive for it. The replica then rejoins, and the manager logs that.
- A metadata recovery forgets the list. So does the removal of a drive that this leader has never compared, which the status does not list either.
- The replica is no resend source any more, because a node of a release before 1.3.0 has answered the manager while it still had the write.

**Cost.** After the loss of a target and a power loss, a write that was never acknowledged can keep one replica's space, and a warning, until it is overwritten or discarded. Over 4,096
unsettled ranges are not compared, and count as late writes of every volume of the group. A restore changes blocks in place, so snapshots will need a rule for it.

**What failed.** A tester, which is a model, stopped the holder of late writes. The status then dropped the problem, and a removal, an erasure behind zeroed superblocks and a
new leader's restore all ignored them. `tests/cluster/operations/test_late_writes.py` has those cases.

**Tests.** `LateWriteTest.OnlyCopyOfTheWriteIsNotDeleted` was the expected failure. The other tests of that fixture cover the restore, the discard, an overwrite, a rebuild and a repair.
