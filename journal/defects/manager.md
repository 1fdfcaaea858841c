# Defects: placement and failure detection

## `--copies 2` left both copies in one rack

- **Found by:** Two testers, which are models, on real processes.
- **Symptom:** Every group spanned two racks with three copies. After the reduction, a quarter to a half were in one rack.
- **Cause:** `remove_surplus` dropped the last replica of the record, whose order restarts change.
- **Fix:** It drops the source of a move, then a draining or slow replica, then one that shares a rack.
- **Test:** `ReplicaDistributionTest.ReductionKeepsTheCopyInTheOtherRack`.
- **Cost:** None.

## The health was `degraded` although blocks were unreadable

**Found by** a model that compared the manual with the code. A test then showed it on real processes.

**Symptom.** `degraded` promises that all data is readable. A cluster with a missing copy, and a block without any intact copy, reported it.

**Cause.** The health was derived only from the states of the replicas.

**Fix.** A cluster or volume that lacks a copy is `unavailable` while a target reports a lost, torn or damaged block of it. The commands that
refuse to act during an outage ignore that cause, because replacing a drive may be what ends it.

**Rejected.** Changing `ok` too. It is defined as all copies being in sync, and scripts call `cluster wait` after a salvage.

**Test.** `test_degraded_health_means_that_all_data_is_readable`.

**Cost.** After a salvage that lost blocks, the health stays `unavailable` until the rebuild ends.

## A manager that lost half of the targets stopped healthy groups

**Found by** a tester (a model), on real processes.

**Symptom.** A cut between the manager and two of four targets failed every write to some groups, although the nodes reached all targets.

**Cause.** Heartbeats are not aligned, so one target timed out first. The manager still counted the other as a voter, and installed
epochs that could never get their votes. Late shards became silent together only if they were over half of all shards, but the majority
is lost at exactly half of the voters.

**Fix.** A shard is silent only once a majority of the voters has been heard three quarters of the timeout later than it. If that
majority is late, all late shards become silent together.

**Test.** `PartialCutTest.ManagerThatLosesHalfOfTheTargetsInstallsNoEpoch`.

**Cost.** None in the usual case: heartbeats come every 200 ms, so the majority has been heard when the timeout ends.

**Limit.** If a second cut takes the majority between an install and its vote, that group waits for the majority.

## The managers' traffic grew with the load

The full scale test added 144 to 166 bytes of manager traffic per write, against a goal of 40, and stalled shared volumes for over 3 s
with no fault. Release 1.0.0 met both goals. A tester, a model, confirmed both.

The figures below are from the phase at rest of `scripts/test-scale --nodes 120 --targets 16 --volumes 3000`, with 27,000 writes per
second, on a 32-core machine that also ran compilers.

### Traffic

| Sender | Added by the load, before | After | Content |
|---|---|---|---|
| 16 targets | 290 and 294 KB/s | 16 KB/s; 38 KB/s with 360 nodes | The usage of every volume on each written drive |
| Nodes | About 290 KB/s | Unchanged | One record per second for each active attachment, for `top` |

**Cause.** A drive waited 5 ms per stored segment between its usage reports, so each sent about 2 KB/s at any write rate. The full test
has ten times the drives, and only 1.5 times the writes.

**Fix.** A drive waits 15 ms per byte of its last report, and at most 25 s. Waiting 100 ms per segment was tried first, and left 86 KB/s,
because a drive with few stored segments still lists all its replicas.

**Cost.** `used_bytes` is more often near its documented age of 30 s.

**Test.** `test_load_on_many_volumes_adds_little_traffic_from_targets`.

### The stall

It does not occur at a tenth of the size, although each shared volume has the same 64 nodes. The longest stall there follows the load of
the machine, from 0.02 s to 1 s, and is about twice that of exclusive volumes, whose writes take fewer round trips. Targets and nodes took
10 cores with encryption and 7 without, in two alternating runs each, with similar stalls. So the full test probably saturates its 32 cores
with encryption, which release 1.0.0 did not use. A full run in plain text met every goal.

The stall also appears at a tenth of the size, without encryption, once the CPU is short. Each row is one run of the phase at rest, on a machine with
a load average above 150. None had an error or a fence.

| Cores of the targets and nodes | Block data | Writes per second | Longest stall: exclusive; shared | Manager bytes per write |
|---|---|---|---|---|
| All | Plain text | 25,900 | 0.28 s; 0.43 s | 10 |
| All | Encrypted | 30,700 | 0.31 s; 0.43 s | 9 |
| One | Plain text | 4,700 | 2.7 s; 3.7 s | 4 |
| One | Encrypted | 5,700 | 2.2 s; 3.0 s | 17 |

So the stall follows the available CPU, and curing it is speed work. Encryption adds no manager traffic while the CPU suffices. The 48 bytes per
write of the full run did not repeat here. Reports are sent per second and the load is a closed loop, so fewer writes would raise that
quotient, but that remains an inference.

### The quotient at full size

Three full runs added 0.99, 0.87 and 1.10 MB/s of manager traffic at 20,700, 21,800 and 33,300 writes per second, which is 48, 40 and 33 bytes per write.
So the added traffic is nearly constant, and the goal is missed when the machine completes fewer writes.

**Wrong guess.** A report had one count for each latency bucket between its fastest and slowest request, which seemed to explain the excess. It now lists
the samples of such a histogram (`LoadMeterTest.ReportOfFewRequestsDoesNotGrowWithTheirLatencyRange`). The third run has that change, and sent no less.

## A mirror's restart completed a drain that a damaged block had stopped

**Found by** a tester, which is a model. A block was corrupt on both replicas, and only temporarily on the draining one, so the move was cancelled.
After a restart of the mirror, the draining replica left the group. The block stayed unreadable after its fault had ended.

**Cause**, from the code. A replacement joins, R8 adds the returned mirror, and `remove_surplus()` prefers the draining drive.
`has_move_found_damage()` is false, because no move is running.

**Fix.** Each replica reports how many of its unreadable blocks it has received without data, and the one with the most leaves. Removing the latest
member was rejected: that is the returned mirror, whose fault may be the transient one.

**Cost.** One optional heartbeat field. The drain waits until the block is readable or overwritten. A replacement on an earlier release does not report
the count, and stays as before.

**Test.** `test_block_returns_after_a_transient_fault_and_a_mirror_restart_during_a_drain`.

## Reads never resumed after a one-way MTU mismatch

**Found by** a tester (a model), on real processes.

**Symptom.** The path dropped the large packets that one target sent. Every read of one node timed out, and the health stayed `ok`.

**Cause.** A single node's report needs failed probes. Only the request of a probe is large, and the suspect sent none.

**Fix.** The suspected shard also probes both probers, and an unanswered direction fails the link. Padding the reply would have needed
a new version of the data protocol.

**Test.** `test_target_whose_large_packets_are_dropped_is_removed`.

**Cost.** Twice the probe traffic while a target is suspected or on probation.

## After `drive remove`, a power loss needed an operator

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** All targets returned with all their drives, and every group waited for `cluster confirm-drives`.
- **Cause:** A target with fewer drives starts fewer shards. Nothing registered at the old ports of the replicas, so E6 took
  all of them for possible clones.
- **Fix:** Each assignment stores the address of the first shard of its process. Another incarnation at that address shows
  that the process has ended, on all its ports.
- **Test:** `tests/cluster/test_shard_count_change.py`.
- **Cost:** One optional address for each stored replica. It is unknown until the first epoch after an upgrade or a metadata
  recovery.

## A rebalance reported success with the new target empty

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The new target paused for 2 s, and `cluster rebalance` printed "the replicas are balanced".
- **Cause:** The rebalance ended in the first round without a move, also if its destination was only briefly unusable.
- **Fix:** It waits up to 60 s while fewer drives are usable than earlier in its run. The command fails if a drive that was
  up at its start is not up at its end.
- **Test:** `ReplicaDistributionTest.RebalanceContinuesAfterARestartOfItsDestination`. A first test on real processes passed
  without the fix, because empty groups moved before the pause.
- **Cost:** A rebalance during which a drive dies or is drained ends up to 60 s later.

## A rebalance left new drives empty

**Symptom.** A tester, which is a model, found this on real processes.
With as many targets as copies, each target got a new drive. `cluster rebalance` reported balanced replicas and moved none.

**Cause.** `continue_rebalance` moves replicas only between targets.

Source and destination are both replicas during a move, and the replicas of a group are on different targets.

**State.** Open. A move within a target needs a change of the group protocol, which was not attempted.

**Test.** `test_rebalance_fills_new_drives_with_as_many_targets_as_copies` is expected to fail.

## A restarted target was evicted before the nodes had dialed it again

**Symptom.** A developer, which is a model, saw `test_all_drives_are_replaced_under_load_without_a_restart` fail in 2 of 13 runs: a drain was refused, because the
manager had evicted a healthy target 2 s after its restart, as "2 nodes cannot reach it".

**Cause.** A node waits up to 3 s between attempts to connect, unless a new group record names the target's next incarnation. No record changes while a new
leader waits for absent targets. The nodes' reports therefore described attempts from before the restart, and outlived the hold-off of 2 s.

**Wrong guess.** An earlier failure of that drain was attributed to the test, which now waits for the registrations first.

**Fix.** An exclusion needs a report that is at least 3.5 s newer than the target's restart. The first version ignored the earlier reports, so the hold-off for
several suspects began late: a tester measured a stall of 8.6 s with two restarted targets that were cut from the nodes.

**Cost.** If one or two targets really are unreachable after a restart, IO stalls for up to 4.4 s, instead of 2.1 s and 3.5 s.

**Test.** `FailoverTest.RestartedTargetIsNotEvictedBeforeTheNodesHaveDialedIt`.

## Retired groups kept their replicas

**Symptom.** A tester, which is a model, found this on real processes.
A volume was deleted, a forced recovery missed two targets, and both returned. Later `drive replace` could time out, and after a `target remove`
a recovery with all remaining targets asked for the removed one.

**Cause.** The recovery retires an unproven group without volumes with `is_missing`, so that an absent drive with data in it still proves the metadata stale.
`plan_epoch` gives such a group no epoch, so its replicas stay members. A drain ignores them, but a target's release of a drive and the next recovery do not.

**State.** Open, with no attempt. A fix must not reuse the group while a missed drive may return.

**Test.** `test_recovery_awaits_no_removed_target_after_a_forced_recovery_with_an_empty_group` is expected to fail.

## A restart stopped the shrinking of a sparse file

### Symptom

A tester, which is a model, showed it on real processes. A file without data stayed at 1,173 MiB.

### Cause

Opening treated every free zone as a hole, and only free zones were punched.

### Fix

The allocator and the checkpoints remember those zones, and shrinking punches them first.

### Tests

`SparseFile.ContinuesToShrinkAfterARestart`.

### Cost and limits

Space that an earlier release has already forgotten returns only after the file has grown over it again.

## A resend fails after the last other attachment has ended

**Found by** the simulator, seed 10400215388. Commit b494ea7 fails it too. The bug is open.

**Symptom.** The only attachment of a shared export lost a connection. Three resends got `EIO`, although nobody had read their first transmissions.

**Cause.** A node is not told when another attachment ends. Its state counts that attachment until the manager next sends it, and the export
marks each write in that time as read and overwritten (F5). The query for the first resend corrects the count, but not the marks.
In the seed, the other attachment was the one that the manager assumes until the fence after a metadata recovery is complete.
A peer that was attached when the node last got the state has the same effect, for any time after its detach.

In seed 21500041797 (`--destroy-data`), the count was still stale 25 s after the recovery, and a new discard was refused as a resend.

Seed 10600123303 shows it on an exclusive export. The managers restarted during the fence of a resumed attachment, and the new leader
counted its predecessor as a peer. Six seconds later that still counted as a read of a write that another one had overlapped.

**No fix was tried.** The error is on the safe side. The manager would have to send the state when such a fence completes.

**Test.** `KnownIssueOfSharedExports.ResendSucceedsIfThePeerDetachedBeforeTheWrite`, which is expected to fail.
`SharedExportTest.ResendSucceedsIfThePeerDetachedBeforeTheAttach` is the same without the trigger.
For an exclusive export, they are `KnownIssueOfResumedExports.ResendSucceedsIfTheManagerRestartedDuringTheResume` and `SharedExportTest.ResendSucceedsAfterAResume`.
A restart alone did not show it, because a node ignores a state whose version it has. Both tests therefore change a limit during the fence. How the state reached the node in the seed was not traced.

## `--copies 3` was accepted on two targets

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The command succeeded while the groups had one replica, and the volume then stayed degraded.
- **Cause:** `check_copy_space` looked for one further target, however many replicas were missing.
- **Fix:** It looks for a target for each missing replica.
- **Test:** `ReplicaDistributionTest.ThirdCopyNeedsATargetForEachMissingReplica`.
- **Cost:** None.
