# Restored metadata and a rolled-back replica undid a value that was read

## Symptom

The simulator found it, and a tester, which is a model, repeated it on real processes. A replica served alone and returned an
unacknowledged write. Its drive and the metadata were restored, and the outdated mirror served.

## Cause

A node reported the later epoch, but the registration of all replicas ended that dispute, although one of them was known to be
rolled back. Without such a node, the rolled-back target counted as proof that the metadata was current. With two voters, that epoch
had needed no other vote. A rolled-back majority of more voters could hide acknowledged writes in the same way.

## Fix

A rolled-back replica ends no dispute. The group waits for its current image or a salvage.

A new leader also waits if the rebooted targets that it finds rolled back could have cast all votes for a change (M2). It commits nothing
until then, so a restart does not end the wait. A metadata recovery uses the backup's commit sequences to find the same rollback.

## Rejected

A stored flag on each affected group. It would miss a lost detach or volume change.

## Test

`RolledBackReplicaDoesNotDisproveTheEpochThatANodeKnows`, `OutdatedMirrorWaitsAlthoughNoNodeKnowsTheLostEpoch`,
`FormerReplicaWaitsIfAMajorityIsRolledBackWithTheMetadata` and `RecoveryKeepsARollbackThatOnlyTheBackupShows`.

## Cost

That salvage proves no block. With two targets, a drive that is restored while its host and the managers are down needs
`cluster confirm-metadata`.

## Not covered

An image that is no older than the backup shows no rollback; see [indistinguishable-restores.md](indistinguishable-restores.md).
