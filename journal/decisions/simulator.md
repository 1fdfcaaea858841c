# Cluster simulator

[simulator-oracle.md](simulator-oracle.md) replaces the exemptions and the oracle that this entry describes.

**Problem.** The protocol's faults need three or four coincident events. Process tests reach a few hundred
interleavings per minute, so the production code has to run on virtual time, at millions of seeds.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| Load in short bursts, around faults and epoch changes | Constant load | A run covers about 20 virtual seconds. Bursts keep it to about 400 operations and 11 ms of CPU. |
| TCP semantics, plus "stall, then reset" | Drop and reorder single messages | The code runs on streams. A request can be overtaken only by its own retry on a new connection, and that is what the fault builds. |
| A child process per job | Threads | An assertion or an endless loop is attributed to its seed, and the hooks stay thread-local. |
| A random subset of fault kinds per seed | All kinds in every seed | A small subset repeats its kinds and reaches deeper states. Not measured separately. |

## Making the checks able to fail

The first version found no wrong data in 17,731 seeds, which meant little: with rules disabled it also found
nothing. Disabling rules became the measure of the simulator. Violations per seeds run:

| Rule | Faults after random events | + focus on the nodes involved, read-only bursts, cancellation, disk audit of fences | + held requests | Final step |
|---|---|---|---|---|
| F1 repair | 0 in 3,521 | 11 in 956 | | |
| C1 token probe | 0 in 3,468 | 1 in 6,141 | 3 in 5,407 | |
| L3 | 1 in 3,420 | 0 in 5,460 | 2 in 7,104 | |
| L2 | 0 in 3,491 | 0 in 5,829 | 0 in 6,776 | 11 in 13,768 (five fault kinds), once partial writes were audited on disk |
| C3 | 0 in 3,680 | 1 in 6,295 | 0 in 6,213 | 30 in 7,919, with a fault that interrupts a repair |

- A history alone is a weak oracle. A read repairs what it touches, and the next write hides a lost one. Without F1,
  the half-written block is plain on disk at the moment of the report, and almost never visible to a client.
- Wrong guess: L2 needed more lock contention. Its violation is of G1: a write that L4 finds already done is
  acknowledged while a blank `syncing` replica lacks it. Only a disk check sees that promptly.

## Bugs found

The fixed seed set is the regression test for these: the frequent ones recur in it if reintroduced. The rare ones
(3, 4, 7, 13 to 18) need the large runs, or a unit test in their module.

| # | Effect | Cause | Found by |
|---|---|---|---|
| 1 | A group stopped for good, with health `ok` | An epoch install that failed with "no space" was never retried | Healing, 16 in 17,731 |
| 2 | IO failed after 10.25 s | The client counted a timer tick as part of each pause | G5, 24 in 17,731 |
| 3 | **Wrong data** | Salvage revived a fenced write from a former replica | G3, 1 in 20,092 |
| 4 | A good drive stayed failed | It opened after the startup timeout, here because of a clock step | Healing, 4 in 348,484 |
| 5 | `recover-metadata` refused for ever | The metadata was lost during a resize | Healing, 12 in 9,284 |
| 6 | **An attachment id was reused** | Drives did not store attach and fence changes, so an old backup looked current | G3, 1 in 9,284 |
| 7 | **A reservation was dropped** | The original of a refused, resent request arrived later on the old connection | Reservation check, 1 in 13,768 |
| 8 | **A fence was reported early** | A manager with lost metadata confirmed the detach of an unknown attachment | Disk audit, 1 in 11,251 |
| 9 | A copy never ended | Recovery revived a volume that one target had deleted | Healing, 1 in 11,251 |
| 10 | **A volume was lost** | Recovery took a group with no active record for an empty one | G4, 2 in 81,889 |
| 11 | A full cluster was unreadable after a power loss | The merge of E4 could not use the repair reserve | Healing, on 2 MiB drives |
| 12 | No attach completed on a full drive | Refused writes still reached the other replicas, and their repair used up the reserve. Reduced, not eliminated | Healing, on 2 MiB drives |
| 13 | **A volume id was reused, and read as zeros** | Targets without replicas did not know that the cluster had metadata | E1 and G2, 4 in 348,484 |
| 14 | **An attachment id was reused** | An attach confirmed while no replica was reachable left no trace on a drive | Healing and G3, 4 in 348,484 |
| 15 | An epoch number was reused | A manager on a backup acted before the running targets had reconnected | E1, 1 in 348,484 |
| 16 | **Wrong data** | Salvage took a resent old write on a blank `syncing` replica for the current one. The fix of 3 had made this visible | G2, 3 in 3,492,936 |
| 17 | A group needed salvage although no drive was harmed | A delayed registration, of a dead process or behind a paused manager, looked like a rollback | Healing, 2 in 3,492,936 |
| 18 | A drive refused to open after two plain crashes | A log zone was reused before the checkpoint that covers it was durable | Healing, 1 in 3,492,936 |

No violation of G1 to G4 came from the data path itself (sections "Target" to "Recovery" of the protocol, apart from
salvage). That part had been model-checked before it was written; metadata recovery and salvage had not.

## Failures that were first stated as limits

Five findings were at first exempted or avoided instead of fixed. [undetectable-faults.md](undetectable-faults.md) and
[full-drive-fences.md](full-drive-fences.md) tell how they were closed, and what remains. Removing the exemptions found:

| # | Effect | Cause | Found by |
|---|---|---|---|
| 19 | An attachment timed out for ever | It was granted while no replica was reachable, a restored backup did not know it, and nobody told its node | Healing, 1 in 32,000 with swapped addresses; also seed 107310826 at 25ea3e4, which passes with this fix applied there |
| 20 | **Wrong data** | A last log header with two corrupted fields was not recognized, so the new wait for a mirror did not start | G2, 2 in 370,000 |
| 21 | A block was lost after rot on one target | A copy marked a damaged half-written block as lost before its holder could rejoin | Healing, 1 in 370,000 |

Two failures from the first days, seeds 824 (healing) and 20567 (checker undecided), cannot be replayed: no note or commit
message names their commits, and a seed means nothing on another. Their checks are still in place, and an undecided
history is a failure.

## Rules that no seed violated

Seven switches had produced no violation in 6,000 to 30,000 seeds. Five lacked a fault. Failures per seeds run, with only
the named faults:

| Switch | What it needs | Result |
|---|---|---|
| `exclusive_read` | `late_write`: cancel a write in the network, pause its client after the next read, release the write | 10 in 1,500. `t6` went from 1 in 18,835 to 165 in 1,500. |
| `rejoin_drops_locks` | `locked_rejoin`: a lock holder pauses, one replica leaves and returns, the others restart | 34 in 1,500. `l4_continuity` went from 1 in 2,270 to 80 in 600. |
| `r1_unsettled_flag` | `half_copy`: a third replica copies a half-written block, then its source fails | 4 in 1,500 |
| `e4_merge` | A lost commit. Without one, reads repair what a merge would copy. | 11 in 1,000 |
| `e4_rollback` | A rollback while the mirror is down, which the injector had avoided | 19 in 1,500 |

The other two are redundant for G1 to G7, and have unit tests instead:

- `late_lock_request`. A lock granted after its unlock is held on one replica and blocks other lockers. A write under
  it has the version of its first attempt, so it is an ordinary late write. The damage is that F2 fences a healthy
  attachment after 5 s, which the guarantees allow (`LockTest.NeverGrantsAnIdAfterItsUnlock`).
- `f1_drain`. The repair that follows lists the writes that have started as well as the stored ones, and its reads
  wait for them, so it drains too. The drain remains because it also makes the volume's descriptor durable before the
  confirmation (`TargetTest.ConfirmsFenceAndLaterStatesOnlyAfterAdmittedWrites`).

The lesson: a sequence of four timed faults is found thousands of times sooner by a script with random parameters than by
independent faults. The rule check now names the faults for each rare rule. The rarest rule in CI shows in about 1 of 800
seeds, against a budget of 500,000.

Four coverage marks had never run. `client_wrong_target_identity` needed swapped addresses, `manager_duplicate_drive` a
clone, `store_zone_summary` a fault point that writes summaries early, and `copy_found_settled_excess` a mirror that stays
down for longer than R6 waits after an undetectable rollback.

## False alarms

- A write submitted without access may succeed if access returns while it is in flight.
- A late attach request of a crashed client can preempt the final reader.
- The first block of a long write may complete an epoch before its acknowledgement.
- The seed timeout counted wall time, so a suspended run reported a livelock in every job. It counts CPU time now.
- A manager that has lost its metadata reports a healthy, empty cluster until the first target connects.
- A clone that registers while its original is down is a moved drive, and removing it later destroys data.
- Four seeds were undetectable lost commits that the oracle missed, because it compares two images at the time of one
  fault: 420040827 and 610502543 (a rollback after a corruption), 500284162 and 600276764 (a record dropped at a later open).
- Seed 810057908 at 4ffbcaf was a fifth: both mirrors' last commits were corrupted, but on one the record still had an unsynced
  successor, which a power loss took while the target was down. The oracle now applies a power loss that precedes the
  drive's next write to both images. Its first version looked only until the next open, and missed seed 810575672, a salvage in
  which one open failed.
