# The shipped settings in the simulator, and checks that had been weakened

A model read the changes to the tests between releases 1.1.0 and 1.2.0, and listed settings that no seed had and checks that could no longer fail.
Another model made the changes below. Each mutation was a temporary edit of the product; `N` stands for seed 100,000,000,000 + N.

## Settings and faults

A new draw changes every run, and CI's seeds must keep theirs. So only seeds from 100,000,000,000 on have *scenario version 2*. Fourteen earlier
seeds had the same execution hash before and after that commit. A flag was rejected, because a seed would then not replay without it.

| Gap | Change | Mutation | First failure |
|---|---|---|---|
| No volume had 4,096-byte sectors. | Three of four have them, and NVMe hosts use them. | NVMe commands assume 512 bytes. | N = 1, G2 |
| The stripe width was never the default. | It is in three of four; some volumes set a width or an affinity. | None. A run has twice as many epochs. | |
| No drive had a lease, and targets formatted blank drives. | Three of four seeds have leases, and an operator who formats. | A target refuses its own lease. | N = 9, healing |
| No drive was converted, or crashed after that. | One seed in ten starts from images of 1.1.0 or 1.2.0, with stops around the conversion and inside writes. | The conversion records no `converted_sequence`. | N = 131, G1 |
| The log reader of earlier releases was not fuzzed. | Half of the inputs of `store_records_fuzzer` edit an image in format 1 or 2. | No bound on a record's size. | Out of memory within 25 s |
| No rename or retention ran beside other faults. | The fault `volume_names`. | A rename is confirmed before the drives have it. | N = 250, command |
| No write of a counter ran beside additions. | `counter_load` overwrites one, and checks the order of its generations. | The batch is chosen after the read, as in [the bug](../defects/addition-after-reset.md). | N = 2, L10 |

The existing drive images have their blocks in group 1, which every cluster uses, so the simulator has its own. The blocks that an earlier release wrote
therefore belong to no volume: they are moved by checkpoints and checked, but never overwritten or mirrored.

## Checks

| What passed wrongly | Now | Mutation | First failure |
|---|---|---|---|
| `forked_group` returned silently if a creation, write or forced recovery failed. | A `healing` violation. | A forced recovery is refused. | N = 2 |
| It fenced and restarted targets on any request. | Only after a failed attach or detach; the restart only with a pending recovery. | `--set-aside` is refused for an ended attachment. | N = 63 |
| It passed `--accept-mixed-volumes` if the cluster had two groups. | Only if each named volume has several. | The refusal names a volume of one group. | N = 3 |
| It passed `--accept-data-loss` on any request, and the operator always did. | Only after a refusal that the drive images or the targets' incarnations confirm. | Every deletion is refused. | N = 181 |
| The operator deleted any diverged replica after any replaced metadata or statement. | Each replica that the manager deletes on the wire must have missed such an event of its own group. | A replica that a complete recovery has left behind diverges. | N = 28 |
| No seed refused the removal of the IOPS limit any more. | The fault `refused_limit_removal`, which needs a retry and its effect. | No retry. | Seed 3 |
| The service check waited 10 s after any stop of a client. | 2 s, and only if the wire shows a lock. The fault `stopped_lock_holder` measures the revocation itself. | The holder must be silent for 3 s. | N = 2 |
| Any earlier attachment excused the failure of a resend. | Only one that the metadata listed after the write began. | A peer that has detached still counts. | N = 510 |
| A block that was corrupted together with the log excused failed partial writes for the rest of the run. | Until an `in_sync` replica has it intact, or a write of the whole block is acknowledged. | A temporary fault corrupts a block and both superblocks, and every later partial write of that block fails. | N = 12 D, which passes with the former excuse |
| `r11_kept_versions` and `r11_mirrored_writes` were exempt from `--check-rules`. | They are disabled together. | That is the mutation. | Seed 38, G4 |
| The operator accepted the wait `recovering` without a bound, and acted beside it. | It acts only after it, and 20 s in one epoch are a violation. | A merge starts after 30 s. | N = 3 |
| `StoreSpaceProperty` resent any foreground write without a limit. | Only an unsettled one, for the 2 s in which the store expects a settle. | Writes are refused for 5 s. | The first run |
| A failed independent run left no files, and its rebuild step had no limit. | Records and logs go to `build/independent-failures`. The step may take 45 s; it took under 12 s on a busy machine. | A limit of 0 s. | The step fails, and 50 files are kept. |

[A review](review-of-strict-checks.md) found four of these too weak. The rows for diverged replicas and for partial writes show the second form, and
`stopped_lock_holder` now fails if its holder sends no write. The converted blocks still belong to no volume. The operator deleted no diverged replica in
19,000 counted seeds, so only the mutation has run that check; `forked_group` covers true divergences.

**`InterruptedCopyFetchesThePreviousContent`** passed only with its one sequence of jitter. Wrong guess: the race is R8's request alone. With that request held, 4 of 100 sequences
still failed: the syncing replica had found the settled copy of its hidden block at its join, and then disproved the torn write itself. `WriteTornAfterJoinTest` holds both
requests and expects `torn` and then the previous content for 100 seeds. A second test expects the previous content at once in the other order.

**Expected failures.** Ten now assert their own symptom outside the expectation: `EIO`, `kTimeout`, `kNoSpace`, the wait's cause, or a maximum duration.

The earlier [`failover` run](independent-check.md#a-paused-client-that-had-exited) stays untraced, because its files are gone.

## Later changes

| Gap | Change | Evidence |
|---|---|---|
| Half of the seeds reserved no space (C7), so only a quarter had all defaults. | A seed with the other defaults reserves space too. | Of 2,307 seeds, 74% to 75% have each default. |
| The excuse for reads that fail with "no space" covered all seeds. | In version 2 it needs nodes without reservations, or a damaged copy. | With too small drives, 24 of 582 seeds without reservations used it, and none of 1,725 with them. Without the excuse, one of the first 93 fails. |
| No converted block was overwritten. | Copies of drives are overwritten until a power loss. | A mutation that frees the neighbour of an overwritten block of the earlier log fails 17 of 400 seeds, all in the check `conversion`. |
| Every group starts with a branch, so a forced recovery excused any diverged replica. | The first branches must differ. | A reviewer, which is a model, found this and the next by reading. No mutation was run. |
| An attachment that replaced metadata had forgotten excused failed resends for ever. | Until its fence is reported | |

The nodes without reservations differ from today's only in that, and targets treat them as they treat those of earlier releases. No seed mixes both kinds of node.
G3 still skips an unrepaired volume in every seed.

### Two histories after a forced recovery

In N = 6020074, the complete replica lost power just before it activated epoch 2, which its new `syncing` mirror did activate. A forced recovery missed that mirror, and continued epoch 1.
The next recovery asked for `--set-aside`. Seed 225200006560 D, of a later build, is reported to have the same cause.

That request is right if the mirror has a write of epoch 2. The drives are then the same whether the complete replica never activated it, or acknowledged the write and was restored from an image: its
reboot has ended its witness. In this seed the mirror has no such write, so the wait is [a bug](../defects/missed-replica-without-a-write-needed-a-choice.md).

The right request is a new accepted outcome. It needs a forced recovery, a version of the skipped epoch on that replica, and a power loss of each `in_sync` member. No seed has shown it yet.
My first form omitted the version, and so excused this seed; a reviewer, which is a model, rejected that.

## Failing seeds

`D` stands for `--destroy-data`. Each change to the product or the faults gives a seed another run.

| Seed | Check | Cause | State |
|---|---|---|---|
| 2062, 2603, 5870, 26227, 30646 | healing | Mistake of the new check. The cluster was healthy, but two of three drives were on probation, so no volume could be created. | The creation is repeated after the probations, and must then succeed. |
| N = 2876 and five others | startup | Mistake of the new fault. The status still showed the drives of a target that had lost power. | The run waits 2 s. |
| N = 4476 | healing | The same cause, inferred from the trace: a target was still disconnected when the cluster was bootstrapped, and later could not vote. | The same. |
| N = 1842 | G4 | Mistake of the oracle. An automatic salvage had committed its serving epoch, the metadata was lost before any replica activated it, and the other source was destroyed. The oracle still took that epoch's member for a complete replica. | It ignores an epoch that neither a replica nor the metadata has. |
| N = 100082 D | healing | Product bug. An unacknowledged write rotted on a `syncing` replica, and the automatic salvage did not end although the complete replica had returned. | open at b46db680; not replayed since |
| 21899 | healing | Product bug, at d3780fe9 and also without these changes. After a partition, an automatic salvage needed space on the full drive of the returned complete replica. | The seed passes at c9257e35. |
| N = 4002976, 6011522 | healing | Product bug. The status advises a salvage for a group whose only volume is deleted and retained, and the salvage refuses that name. | Fixed by "Salvage a retained volume by its listed name"; not replayed. |
| N = 4013613 | continuity | Product bug, which the former check excused. The manager did not tell a node that its last peer had detached, so the resend of a write from 0.8 s later got `EIO`. | open at c9257e35 |
| N = 4016789 | L9 | Mistake of the new check. A drive was 98% full, probably with the volume that the previous check had just deleted, so no volume could be created. | The creation is repeated once no drive is nearly full. |
| N = 6500953 D, 6020256 | continuity | Mistake of the new check. Two other attachments were writing, but it took their absence from replaced metadata for their end. | Only a commit that removes an attachment ends it. Not replayed: the runs had changed. |
| N = 6013752 | determinism | Product bug. A daemon serialized a map of its node record in an order that depended on addresses. | Fixed by a deterministic serialization; not replayed. |
| N = 6020074 | healing | After a forced recovery, the next one asked for `--set-aside` for a group with two histories. The simulated operator could not choose one. | [Traced](#two-histories-after-a-forced-recovery): a product bug, which is open. It loses nothing. |
| N = 535001568 D | healing | Mistake of the new check. A deletion of diverged replicas was rightly refused during a salvage, whose sources the check took for complete replicas. | The operator repeats the command without the flag, and it must then succeed. Passes at 5868a084 with that. |
| N = 6510992 D | G4 | Product bug, a loss. Two blocks rotted on the only `in_sync` replica. A former replica rejoined, could not repair the first, and was displaced by another drive of its target. That copy found the second block damaged. The manager then deleted the former replica, which had not read its own copy. By the code, it had been marked as superfluous. | open at 5868a084 |

## Batches

| Code | Seeds | Of those with `--destroy-data` | Failures |
|---|---|---|---|
| The first drafts | 27,000 | 8,000 | 9 |
| 21fdea18, with the checks above | 39,053 | 15,567 | None |
| c9257e35 | 32,610 | 14,374 | 3 |
| 5868a084, with the second form of the checks | 40,781 | 13,954 | 6 |
| 6ea2e36a | 137,024 | 40,310 | [6](failing-seeds.md#other-failures-at-6ea2e36a) |
| Development builds up to 5d95eaae, with the later changes | 19,592 | 4,809 | None |
