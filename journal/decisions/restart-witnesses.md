# What a restarted replica may claim

**Problem.** Release 1.0.0 let a restarted replica serve alone 2 s after its mirror failed to return. A drive restored from an
image, or with a zeroed last header, looks like a crashed one, so real processes returned old data with the health `ok`.
[undetectable-faults.md](undetectable-faults.md) had rejected waiting, because a crash of both mirrors would always need an
operator. The goal is to wait, and to keep that rare.

## Evidence

| Option | Result |
|---|---|
| Commit sequences in heartbeats | Kept, as a lower bound. It lags by 200 ms, or by a whole manager outage. |
| A boot id, a sibling drive, or a clean-stop mark on the drive | Rejected: an image brings its own, or they say nothing about this drive. |
| A counter on another disk | Rejected: a second serial device write. Unsynced, it is too low after a power loss and proves a restored drive current. |
| A counter on tmpfs | Chosen: one store per commit, and either exact or absent. |
| A seal at the manager | Chosen. It needs closed admission: the model loses a write if the target keeps serving. |
| The install record | Chosen. It proves everything before the active epoch, so one proven `syncing` replica completes a rebooted `in_sync` one. |
| A merge with any second replica | Rejected: two restored copies of three agree while the intact one is absent. Without a witness all members are needed. |

## What went wrong on the way

- Comparing a witness with the sequence at the current opening is unsound: each start of a restored drive commits something, and
  it overtakes the witness. The drive now stores where each incarnation opened it, as that incarnation's first commit.
- That history has 16 entries. The simulator restarted a rolled-back drive 18 times, its incarnation left the history, and the
  rollback was forgotten. A rollback is now cleared only by an exact comparison, and starts that commit nothing else share an entry.
- A drive that had registered once and was restored afterwards still counted as a merge source. Each registration now leaves a
  lower bound for the earlier incarnations.
- The first model accepted a confirmation that the drive's history did not contain, and lost a write to an image from before it.
- A finished copy is not covered by the install record, so a restarted replica that was about to be promoted needs its own witness.
- A counter that is still being written is no witness: a second process with a clone could read it just before the original
  acknowledges more. The writer holds a lock. Refusing a drive whose counter is locked was rejected, because a clone that started
  first would lock out its original.

## Decisions for operators

| Question | Choice |
|---|---|
| Salvage with an unproven source | Refused. Treating the source as empty is as safe, but marks a whole group lost for good where one confirmation would lose nothing. |
| Freezing epochs for a cluster stop | No stored flag, which would need a rule for its end. All drives become unreachable in one step, so no group can fail over. |
| A drive on another target | It waits for evidence that the original has stopped. A timeout would let a clone displace a partitioned original. |
| Targets of release 1.0.0 | The same rule, without counters and seals. A rolling upgrade keeps a mirror up and needs neither. |

## Cost

Runs that needed an operator, from seed 200000 on. "Without" is `--disable-rule e6_proof` on the same code.

| Faults | Seeds | Without the rule | With it |
|---|---|---|---|
| Crashes and power losses after which every target returns | 2,000 | 2, for torn blocks | 2, for torn blocks |
| All faults: any action, mostly after lost metadata | 3,000 | 767 | 796 |
| All faults: `confirm-drives` | 3,000 | 26 | 91 |

Two of those 3,000 seeds (200018 and 200461) return old data only without the rule.

## Evidence that a seal erased

Seeds 209001102 (`--destroy-data`) and 216016561 returned old data at a24dcda. A counter exposed a rollback, a seal or a reboot
then erased the counter, and a loss of the metadata removed the manager's knowledge of it. The drive's history now records that a
start followed lost commits, and a metadata recovery doubts such a drive. That alone only made the groups wait: the simulated
operator then accepted them.

Seed 709018605 (`--destroy-data`) at 2a55612 had the same root. A seal erased the counter of a host that never rebooted, and the seal was
then lost with the metadata. A restored mirror therefore proved a damaged write unacknowledged. A seal no longer erases counters; at most
16 files of one page each remain on tmpfs for a drive.

## A rolled-back mirror as a source

In seed 705015297 (`--destroy-data`) at 2a55612, commits were zeroed on both mirrors. The operator confirmed the one without a counter.
The other, which its counter exposed, rejoined and dropped the only copy of an acknowledged write. The first change only withdrew that
confirmation in the simulator. A rolled-back member is now a `syncing` source of a merge in which no member has a witness.

The highest intact version is not always safe: an image from before the active epoch may hold a version that E5 has dropped, so it is
no source. The group record marks the member, so that an interrupted merge or a salvage does not take it for complete. If it becomes
unreachable, the confirmed drive serves alone, as it would if the mirror had been absent at the confirmation.

## A mirror with an unknown tail as a source

In seed 902021871 (`--destroy-data`) at 0b70241, one of three replicas never returned. The operator confirmed a second, whose last commit
was zeroed, and it served without a merge. The third had the write intact but an unknown tail, so it rejoined and dropped the write.

A replica whose only proof is a confirmation now merges with every reachable member, as a proven `syncing` one does. Marking the mirror
as rolled back was rejected: that omits one with a damaged map, and weakens it in a salvage. The cost is that a reachable but partitioned
member delays the merge. The model does not cover this rule.
