# Merges into a full drive, and other recoveries that never ended

## Problem

A merging group admits no client, so it admits no discard either. If one replica lacked the space for a settled block, the
group stayed unavailable for ever, while the status said "degraded". The usual cause was a damaged map page: the checkpoint
frees its slots, and other groups take them before the merge refills the page.

The merge already omitted unsettled blocks that did not fit. That was unsound for a replica without a witness. It may be a
restored image, the omitted write may have been acknowledged, and the replica would later serve the previous content alone.

## Options

| Case | Option | Result |
|---|---|---|
| Settled block | Reserve the freed slots for the page | Not built. The reservation would have to survive restarts, and does not help a restored drive. |
| | The full replica requests a rejoin | Not built. Each request starts a new merge, so a slower mirror might never complete. |
| | It reports that it is out of space, and rejoins once the others are complete | Chosen. It equals the loss of that replica at the end of the merge, so it needs no new proof. |
| | It stores the version without data | Chosen where no other `in_sync` replica has an intact map. Elsewhere it would hide lost redundancy. |
| Unsettled block, no witness | Store the version without data | Built in ee5916d, and wrong. Most such blocks are writes that this drive refused, and their previous content was destroyed in 3 of 10,000 default seeds. |
| | List the block as torn | Chosen. It needs an operator only if the intact copy disappears too. |

The cost: after a power loss of a full `in_sync` replica and a full `syncing` one, refused writes can become torn blocks that
need an operator, because the rejoin of the `syncing` replica frees its copy. Letting a read succeed without the repair was
rejected: a former replica could then prove a write unacknowledged that a read had returned.

## Failures

`D` marks a run with `--destroy-data`.

| Commit, seeds | Cause | Fix |
|---|---|---|
| 2dfe9f3: 114008597, 112018760, 115003783, 102004488D | A target's request for a planned stop ran after its restart, and deferred the rebuild for 5 minutes. | The request names its incarnation. |
| 2dfe9f3: 106004884D, 102016210D, 108000428D; 208e237: 20015461D | A full replica could not complete its merge. | It rejoins. |
| 2dfe9f3: 110015263D | The run discarded data while one of two targets had a failed drive. | Not traced further. It passes at 41dd9b9, whose simulated operator repairs the drive first. |
| a24dcda: 205011289D, 202012065D | The only `in_sync` replica could not complete its merge. | It stores versions without data. |
| a24dcda: 208008001D | A leader stored a damage report and ended before it proposed an epoch. The next plan equalled the active record. | A damaged member always gets a new epoch. |
| a24dcda: 217010243, 203015529D and three others | The mirror of an omitted block had a newer refused write, so neither a copy nor a proof existed. | Such a block waits for space and asks for no operator. |
| 9e15560: 3228D with selected faults | The status asked to accept a torn block that had an intact copy, and accepting did nothing. | The same. |
| a24dcda: about 70 others | The oracle expected torn blocks only after a torn disk write, and repairs only after an unacknowledged write. They were not traced singly. | It knows both new causes. |
| 1b19193: 101282D, 109197D with only small drives and selected faults | A salvage ignored an added target: the placement chose a nearly full drive, or the record had no room. | The placement gets the required size, and the least complete source leaves. |
| cdfd3e2: 205356D, likewise | A salvage took the blocks under a damaged map page of a `syncing` replica for blocks that it had never received, and kept a former replica's content. Wrong data. | A suspect block proves no history. |
| 194a995: 304003457D | An evacuation reads across log headers in 4 KiB steps, so an unreadable sector also zeroed part of the intact block before it. | After a read error it reads each block singly. |
| 194a995: 312003541D | A torn write was proven unacknowledged, but the mirror's lower version did not fit. | That version is stored without data. |
| 194a995: 307002620D | A group that a metadata recovery doubted had all its replicas running, so the status named no wait. | Such a group is unavailable. |
| 04ede08: 308516D with only small drives and selected faults | A proven replica omitted blocks under a damaged map page that the manager did not know of, and then marked them as lost. | The state of the block decides, not the record's flag. |
| 0b70241: 929004676 | A resolved torn block stayed in the status until the end of a pass over all torn blocks. Those that awaited space made the pass longer than the 7.5 s between the operator's confirmations, each of which restarted it. | The list is refreshed after each resolved block and at the start of an epoch. Blocks that await space go last. |

Two defects were found by reading. A replica with a damaged map marked its blocks as lost after a merge with a mirror that had
an unknown tail, although the merge had made that mirror complete; it now rejoins. A rejoin stopped at the first block whose
repair did not fit on the source, and left the intact data of the others in memory.

## All replicas are full

If two `in_sync` replicas with intact maps both lacked the space for settled blocks, each waited for the other to serve, until other
data was deleted. It was found by reading. A replica that is out of space now says so in its replies. Once all do, each stores the
missing versions without data, and a read takes the block from the replica that has it. `FullMirrorsMergeTest` shows it; it was not
reproduced on real processes.

Letting only the first replica do so was rejected: the rejoin of the other would drop unsettled blocks of which it has the only intact
copy. For the same reason the manager waits for all of them (`RestartTest.FullReplicasAllCompleteTheirMerge`). The cost is one reply
flag, and blocks with one copy in a group that the status calls healthy.

## Not solved

A group whose full replicas run an earlier release still waits. A `syncing` replica on a full drive stays a member until another has
finished a copy.
