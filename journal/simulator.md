# Cluster simulator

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

## Failures that became stated limits

Each of these produced a violation, and the injector or the oracle was then changed instead of the product. They are
listed in docs/testing.md.

- Rot in a crashed drive's newest commit, or a rollback within the last stored heartbeat, with the mirror unreachable.
  No information remains from which to detect it.
- A manager on a restored backup that hears first from a target as old as the backup. Bugs 6, 14 and 15 narrowed this,
  and 2 failures in 208,537 seeds remained. The procedure is now to erase the metadata and recover it.
- `recover-metadata` while all targets of a volume are absent: the manager confirmed a detach that fenced nothing.
- Rot in the only copy of a half-written block makes it unreadable: T2 cannot go back to the mirror's lower version.
- Salvage undoes an unacknowledged write that a lone replica served. The alternative is to mark every block lost
  whenever a two-target group loses its last replica.

## False alarms

- A write submitted without access may succeed if access returns while it is in flight.
- A late attach request of a crashed client can preempt the final reader.
- The first block of a long write may complete an epoch before its acknowledgement.
