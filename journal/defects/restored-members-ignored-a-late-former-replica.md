# Restored members served old data before a former replica returned with the write

**Found by** a tester, which is a model, on real processes.

**Symptom.** A write reached one mirror, which crashed. While the manager was down, the two new members acknowledged its resend, and were then restored from
images. They served the old block. The former mirror returned 3 s later with the write, and was deleted.

**Cause.** A merge without a proof read only the former replicas that were reachable. An earlier attempt waited for every absent one, and was removed: each power
loss after the loss of a target then needed an operator.

**Fix.** The danger ends once no writer can resend a write of that time, and the metadata has the commits of those that were resent. So the group lists a
replica that leaves, and asks its writers' nodes for the epoch of their oldest write and for the commits that they have seen. The list ends when all have
answered or are fenced, usually within 8 s. Only until then does a merge without a proof wait for the listed replica, for at most 60 s.

**Rejected, by argument.** If members delayed each resend until the manager had stored its commit, no harmless history would wait. But a group that needs no change
would then fail writes while the managers are down (G7). Adopting the write after the merge is too late for the reads in between.

**Cost.** One query for each writing node and group, and two metadata writes, when a replica leaves. A group waits 60 s if a target is lost, and all members
lose power within that time, or while a writer's node has been absent and unfenced ever since.

**What failed.** The wait first had no bound. The harmless history equals the faulty one, so 21 of 32,000 simulator seeds needed an operator after the loss of one target and a
power loss. An oracle that accepted the wait on the manager's word was removed, and the bound makes those seeds pass the unchanged check.
Each group first had its own poll timer, and a failover with delayed notifications cost a node 26 manager messages against a limit of 10. The groups now poll together every 4 s.

**Tests.** `LateFormerReplicaTest.RestoredMembersTakeItsResentWrite`, which was an expected failure,
`PowerLossAfterTheLossOfATargetNeedsNoOperatorOnceTheWriterHasResent` and `RebootedMembersAwaitTheFormerReplicaWhileTheWriterMayResend`.
`test_restored_members_without_the_former_replica_that_has_the_write` asserted the old data, and now asserts the wait and the write.

## What remains

A former replica that returns after the wait is too late, and reads return old data (`KnownIssueOfLateFormerReplicas`). `confirm_site_reboot` prevents it.

The merge takes no write that a fence of its volume or a restart of all replicas has followed (R11), because that would undo a fence. If the manager has stored no commit
since the resend, that case is part of [the restore of all copies](../decisions/indistinguishable-restores.md). A node of an earlier release does not report
its oldest write, so any answer of it counts. A metadata recovery forgets the list.

## Why the bounded wait has no better form

A model wrote this argument. Another has reached [the same verdict](../checks/checked-exclusions.md) for the old data. The members have rebooted without a witness, a listed replica is absent, and a writer's node has not answered.

| History | The resend | The members | The listed replica |
|---|---|---|---|
| Harmless | Never happened | Lost power | Never returns |
| Faulty | Was acknowledged while no manager ran | Were restored to before it | Returns later with the write |

The drives, the metadata and all running processes are equal in both until that replica or that node returns.

| Remedy | Why it does not serve |
|---|---|
| A longer wait | The replica can return after any bound. Without a bound, the harmless history needs an operator. |
| An error for the affected blocks only | Only the absent replica and the absent node know them. To tell the manager the blocks of each write in advance breaks G7. |
| An earlier record | The resend involves only the node and the members. Their records are absent or restored, and one at the manager breaks G7. |
| Adopting the write at the return | Reads have returned the old content by then, so it repairs no answer. |

If the write had never reached that replica, the faulty history would be [the restore of all copies](../decisions/indistinguishable-restores.md), with the same old data. The argument depends on
one premise: the loss of a target and a later power loss need no operator. `confirm_site_reboot` gives up that premise, and removes the case.

The deletion of the late replica is no boundary, and has [a fix of its own](late-former-replica-was-deleted-with-the-only-copy.md).
