# A late former replica was deleted with the only copy of a write

**Found by** a reviewer of [the bounded wait](restored-members-ignored-a-late-former-replica.md), which is a model.

**Symptom.** Both members were restored from images that lacked a resent write. The former mirror that had it returned after the wait of 60 s, and was deleted.

**Cause.** The merge after the timeout left no trace of the replica that it had not read, so that returned as any former replica.

**Fix.** Such a merge lists the epochs since the last restart of all replicas as unverified, as one on an operator's confirmation does (M6). The replica therefore returns as
diverged: the status names it, `recover-metadata --set-aside` serves it, and `delete-diverged-replicas` frees it. One that registers during the install is marked at the activation.

**Wrong guess.** The first analysis asked for a new state, because a diverged replica would block attachments. It does so only if the group's record does not descend from the
replica's, and here it does. No format changes.

**What failed.** The activation also marked a paused replica that had kept its session. That one then stored the queued activation that omits it, registered again, and was deleted.

**Rejected, by argument.** To list only the replica's last epoch misses an earlier one of several, whose epoch the metadata lacks. To remember the drive among the given-up replicas
makes each metadata recovery wait for it, also if it never returns.

**Cost.** The harmless history now ends with `drive_diverged` too: a target fails, all members of a group reboot before its writers have answered, and it returns over 60 s after them.
IO and attachments continue. Until `delete-diverged-replicas`, that drive takes no replica of the group, and `node fence`, `credential revoke` and `cluster stop` act but fail.
Any other drive that returns with a replica of those epochs counts as diverged too.

**Tests.** In `LateFormerReplicaTest`: `OnlyCopyOfTheWriteIsNotDeleted`, which was an expected failure, `OperatorCanServeItsWrite`, `ReplicaThatReturnsDuringTheInstallOfTheMergeIsNotDeleted` and
`KeptReplicaBlocksNoWriterAndOneCommandDeletesIt`.

## What is still deleted

`KnownIssueOfLateFormerReplicas.PausedReplicaIsNotDeleted` shows the second case.

| Case | Why it was left |
|---|---|
| The replica returns in time, but a fence or a restart of all replicas has followed the write, or a node of an earlier release has ended the wait. | That is every common power loss after a failover, and each would need an operator. |
| The replica has stored an activation that omits it, as after a pause. | Its record no longer shows that it was a member. Targets and a metadata recovery share that rule, also those of earlier releases. |
| An operator has ended the wait with `confirm-drives`. | The status names the absent target, and the command states that the members were not restored. |
