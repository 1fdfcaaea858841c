# A simulator oracle without exemptions

**Problem.** The simulator of release 1.0.0 could pass with wrong data. It removed blocks from the history check when a
drive had lost them "undetectably": in 3 of 10,000 default runs and 29 of 10,000 destructive ones. Once a destructive fault
had been drawn it accepted any number of lost blocks, and salvaged every volume. The injector avoided zeroed sectors,
metadata faults beside drive damage, manager faults beside a damaged drive, and full drives beside damage.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| Open a copy of the drive before and after each fault with the production store, in a nested simulation | Parse the drive format in the simulator | It takes no virtual time and does not depend on the format. The price: a store that reports too much damage is believed. The history check does not depend on it. |
| Apply a fault, evaluate the excluded case, and undo the fault | Forbid combinations of fault kinds | A kind says nothing about which copies it hits. About 1 fault in 200 of a destructive run is withdrawn (689 of 143,944). |
| Also gate power losses and metadata replacements | Gate only drive damage | Either can destroy the last witness. A withdrawn power loss becomes a crash. |
| The operator acts only on a typed wait that the damage log explains | Salvage after a fixed time | A needless wait then ends in a timeout, and fails the seed. |
| The operator blanks a restored drive, and then confirms | Salvage instead | The confirmation covers the whole cluster, so it must be true for every group. |
| Search further seeds for each coverage mark that the fixed seeds missed | A fixed count | 2 cores run 2,000 seeds, and some marks occur once in 30,000. With named faults for seven marks, 2,000 seeds and the search took 90 s of CPU. |

Only the first column was built; the alternatives were rejected by argument.

## Runs that need an operator

Seeds 1 to 10,000. A run counts once for each cause. "Before" is commit dedb15b, which behaves as release 1.0.0; "after" is
c2ed2ef. The new injector is harsher, so the last column repeats the destructive runs with only the fault kinds that had an
effect in them before. Some of those kinds have become harsher too.

| Cause | Default, before | Default, after | Destructive, before | Destructive, after | The same, old kinds |
|---|---|---|---|---|---|
| Any | 15.7% | 26.8% | 15.6% | 49.0% | 28.3% |
| Metadata recovery | 13.1% | 20.5% | not injected | 17.0% | not injected |
| Failed drive | 0.7% | 2.7% | 2.5% | 12.2% | 7.0% |
| Salvage | 2.2% | 3.2% | 14.3% | 18.3% | 17.0% |
| Unproven replica | | 3.5% | | 20.2% | 13.6% |
| No majority of targets | | 1.8% | | 8.3% | 3.5% |
| Restarted voters | | 1.2% | | 6.9% | 2.6% |
| Incomplete recovery | | 2.0% | | 8.1% | |
| Torn blocks | | 0.09% | | 0.40% | 0.62% |
| Unknown log tail | | 0.05% | | 0.26% | 0.27% |
| Proposed epoch | | 0.01% | | 0.05% | 0.11% |
| Wrong data that passed | 0.03% | 0 | 0.29% | 0 | 0 |

A run has about 14 faults. With `--faults total_power_loss`, after which every target returns, 34 of 10,000 runs need
`--accept-torn-blocks`. Those runs had 121,155 power losses, but many of them hit a cluster that was idle or already down.

The same seeds at ce58ca2, with `--coverage`. All 20,000 runs passed. The simulator has gained fault kinds since c2ed2ef, so a
difference may come from either the product or the faults.

| Cause | Counter `operator.*` | Default | Destructive |
|---|---|---|---|
| Any | `any` | 25.4% | 48.8% |
| Metadata recovery | `recover_metadata` | 18.9% | 15.8% |
| Failed drive | `repair_drive` | 2.5% | 11.9% |
| Salvage, for any cause | `salvage` | 3.4% | 20.8% |
| No current copy | `WAIT_CAUSE_NO_CURRENT_COPY` | 2.9% | 18.5% |
| Unproven replica | `WAIT_CAUSE_UNPROVEN_REPLICA` | 3.2% | 18.3% |
| No majority of targets | `WAIT_CAUSE_NO_TARGET_MAJORITY` | 2.2% | 10.0% |
| Restarted voters | `WAIT_CAUSE_RESTARTED_VOTERS` | 2.1% | 11.2% |
| Incomplete recovery | `WAIT_CAUSE_INCOMPLETE_RECOVERY` | 2.2% | 8.2% |
| Torn blocks | `torn_blocks` | 0.07% | 0.41% |
| Unknown log tail | `WAIT_CAUSE_UNKNOWN_TAIL` | 0.02% | 0.24% |

No run needed an operator for a proposed epoch. The column of old fault kinds and the power-loss figure were not measured again.

## Product failures that were traced

"D" is `--destroy-data`. A seed replays only on its commit.

| Commit | Seed | Effect | Cause |
|---|---|---|---|
| 646e2d0 | 382 D, `--faults map_page_rot` | A rejoin never fitted | A damaged map page leaked the space of its blocks. |
| 36f280e | 2662, 5159 | Recovery refused for ever | A target with more drives than recorded counted as missing. |
| 36f280e | 1004, 4047 | Ids and epochs reused | Managers without metadata met a blank target first, and began a new cluster. |
| 8279c16 | 2158, 3866, 4140, 4523 D | **Old data** | A backup, and restored voters whose counters were ahead. The host now keeps the revision. |
| 8279c16 | 1142 D | A client refused a healthy group | It did not know that a merge had covered the restored replica. |
| 81791d6 | 7678 D | **Old data** | A drive that went back in a later incarnation still proved a write unacknowledged. |
| 81791d6 | 8394 D | **Old data** | So did an unproven, restored replica. |
| 81791d6 | 2451, 4766, 5466 D | A copy or salvage never ended; a block stayed damaged | A replaced drive after a planned stop; a full destination; a former replica on the target's other drive. |
| 3dc1854 | 106513, 128061 | **Old data** | A recovery counted a drive that was known to be restored as having reported. |
| 1d7151e with the injector of 231029f | 303 D, `--faults metadata_loss,blank_drive` | **Old data** | A forced recovery served a former replica after both later members were blanked. |
| The same | 859, 951 D, `--faults outage_rot` | A block stayed damaged | A former replica did not rejoin in a group's second outage. |
| 231029f with the injector of 8c0aadf | 2236, 4596, 6702, 11276 D | **Old data** | One restored member with a witness and one without hid an epoch from a recovery. |
| The same | 3055, 5432 D | An epoch reused | Two recoveries added the same margin. |
| 8815e6a | 4263 D | **A write acknowledged with no intact copy** | L4 took its own version for "done", although it was damaged on all replicas. Found once the G1 audit ran beside damage. |
| 8815e6a | 4537 D, 17 fault kinds | **Old data** | A merge completed while its source still hid an acknowledged version under a torn one. |
| 440cdf0 | 1004411, 1016872 D | **Old data** | A forced recovery trusted a rebooted replica while the target with the later epoch was late. |
| 440cdf0 | 1018604 D | A salvage never ended | A recovery ignored an epoch that only a former replica knew. |
| 86550fd | 7016098 D | **Old data** | A recovery forgot that a member was rolled back. |
| bc960a5 | 20008031 D | **A read was undone** | With two targets, a recovery served the former replica beside a restored one. |
| bc960a5 | 20015461 D | A merge never ended | A full replica had to refill a damaged map page. |
| 2dfe9f3 | 113003513 | The operator could not find a drive | The status gave a moved drive the UUID of an earlier one. |
| a24dcda | 210011131 D | **Old data** | A recovery served a former replica beside two restored members. Probably a crash made the rebooted one count as continuous; not confirmed here. |
| 194a995 | 327012953 | A detach reported a fence that had not run | A restarted daemon did not hold the attachment of its failed export. |
| 194a995 | 309004192 D | An intact block became unreadable | A merge copied a damaged half-write from under a torn block, although it proved both unacknowledged. |
| 3344fbf | 400200316 D | A group waited for ever | Salvage skipped an unproven group without a recorded epoch. The first fix restarted such a group empty; a salvage now marks its blocks as lost. |

Most old data came from metadata recovery beside restored drives, which the old injector never combined.

## Mistakes in the ground truth

| Commit | Seed | Mistake |
|---|---|---|
| 676fff1 | 736 | A clone of an unformatted drive became a drive of its own. |
| 8279c16 | 248, 3929 D; 5040 | The last epoch may be committed and never sent. A merge needs a witness for the merging incarnation too. |
| 81791d6 | 7119 D | A drive that no longer opens may still be running, so the operator's statement was false. |
| 81791d6 | 7202 D | A proposed epoch named a drive that seemed to have left the group. |
| 8815e6a | 4577 D | A running drive keeps its identity without superblocks. |
| 440cdf0 | 1005337 D | The working set grows with a resize. |
| 440cdf0 | 1021543 D | The state "stopped" does not mean that the seal is stored. |
| 86550fd | 7009964 D | The stored sequence of a later incarnation is no witness for an earlier one. |
| 86550fd | 7010556 D | A backup of a split commit has its revision in the cluster record, but not its changes. |
| 2dfe9f3 | 117013597 | A host's late reply was audited against the next epoch. |
| bdfaf03 | 10226 D, six fault kinds | A running target had cached a map page that the image showed as damaged. |
| 194a995 | 301002835 D | The G3 audit compared the previous contents of a block that was torn on all replicas. |
| 2a55612 | 9301222 D, eight fault kinds | A lagging clone registered but never served, and its original then counted as a restored drive with a witness. That admitted the excluded case: a damaged map page beside a mirror that was restored without a witness. |

Wrong guesses:

- The excluded case concerns only blocks. A metadata change is a write too, and its copies are the store and the revisions on the drives.
- A lagging clone is a restored drive. It is one only once its original is damaged or displaced; the first rule withdrew too much.
- M4 could not be exposed. The 60 s wait of R6 hid it, because the late targets returned after 10 s. With 70 s, 2 of 1,500 seeds fail without it.

## Exemptions that a review removed

| Before | Now | Found |
|---|---|---|
| A salvaged group could lose any block. | `tests/sim/lost_blocks.cpp` derives the provable blocks from the epochs on the wire and the drives. | A salvage lost every block if the last replica failed while it served alone. That was the cause of most of the 12 failures in the first 4,085 destructive seeds. |
| Erased metadata counted as a return to earlier content. | Only a backup or a reverted drive does. | Nothing in 11,784 seeds |
| A former replica did not count as a copy. | It does, until its group is whole again. | Nothing in 10,061 destructive seeds |
| The operator blanked every zeroed drive, and every restored one before it erased the metadata. | Only if its command would complete the excluded case: about 1 confirmation in 1,000 destructive runs. | Nothing in 11,784 seeds |
| Continuity was off beside drive damage and clock faults, and above half the IO timeout. | It measures on the daemon's clock, up to 90% of the timeout, and asks the oracle about each block. | 2 failures in the next 1.04 million seeds |
| G7 was off in runs that may damage drives, and G4 waited 90 s in all of them. G5 counted overlapping pauses twice, and excused a fast clock. Only one target could be lost for good. | Each depends on the actual faults. | A manager restart needed an operator beside an empty, failed drive (302899 D at 2a1d3aa). |

The salvage fix gives the former replica a `continuous_since_epoch`. Raising its `complete_through_epoch` was rejected: its unsettled
blocks would then count as current, although the other replica may have served reads without them.

The first salvage oracle failed 12 of 1.04 million seeds by its own mistakes. Eleven had one cause: a drive whose store no longer
opens keeps running, so no image shows what it has stored since. Four more in the next 1.06 million had a running drive with a damaged
last commit, or lost the proving replica later. G7 beside any damage was a wrong guess too: in 2 seeds the scrub
found a damaged map page during the outage.

## A write that a former replica holds but did not acknowledge

In seed 810014564 D at 6d93495, a write reached only one replica, which was then evicted. The next epoch acknowledged the resend.
All hosts lost power, and both members of that epoch were rolled back by that commit. The injector kept the fault, because the former
replica had the write intact. The writer's attachment refused the group (C5), and a later attachment read old data.

The drives equal those after a plain site power loss with that write unacknowledged, which must need no operator. So a wait was rejected.
So was a repair: no member has a version to match, and the same state can hold a fenced client's write.
The copies in the definition of the excluded case are those that acknowledged the write. Both went back, and no witness survived.

The injector therefore withdraws more faults than before. It ignores a former replica's version only if it is unsettled, and an `in_sync`
replica of its epoch has installed a later epoch without it. A write that its own epoch acknowledged still counts, settled or not.

## What the oracle still accepts

- The limits in the table of `docs/internals/testing.md`.
- The explanations of a manager's waits count the targets that ever failed or lost power in the run, not those at one moment.
- Whether a map is damaged, a seal is stored or a target votes is partly read from the manager's metadata.
- A client that stayed attached is not counted as a witness, because other clients would still read old data. Unit tests cover it.
