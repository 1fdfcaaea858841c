# Manager state and leader failover

## Problem

A leader can die between any two records of a commit, because etcd takes 128 operations per transaction. Nothing
that a peer has seen may be lost with it, and a successor must finish its epoch changes and fences.

## Options

| Option | Verdict |
|---|---|
| Each operation is a coroutine that commits, then sends | Not built. Every operation would need its own recovery, and two copies of the state: proposed and committed. |
| Change the state at once, and hold all messages until the commit that covers them | Chosen. One place enforces the rule, and batching needs no timer. A reply can wait for a commit that it does not depend on. |

Reconciliation is level-triggered, so takeover has no code of its own. A pending epoch is stored only as its number,
and a successor always proposes a new one. A fence is stored as one version number, and a successor repeats it.
`CrashPointTest` kills the leader after each of 24 single-record transactions of a failover, a fence, a deletion and
a creation.

On real processes with three etcd members, killing, freezing or cutting off the leader together with a target stalled
IO for 2.2 to 2.4 s (`test_manager_failover.py`, single runs on a shared machine). About 1.2 s of that is the election
and 1 s the wait for the dead target to register.

## Cost at scale

CPU seconds of the manager in `TWINBLOCK_SCALE=1 manager_test --gtest_filter='Scale*'`. These are single exploratory
runs on a loaded machine, so only large differences mean anything.

| Change | Step | Before | After |
|---|---|---|---|
| Encode a volume state once, and append the bytes to each shard's message | Attach 39,450 times | 18.8 | 7.8 |
| When a drive comes up, wake only the groups that lack a replica, and skip planning for steady groups | Leader failover | 5.3 | 2.4 to 3.1 |

The second was quadratic: during a takeover all 21,000 groups are unsettled, and each of 160 registrations woke them
all. The rest of that figure includes the allocator's work after the test frees the old leader in the same heap.

On real processes at full size (160 targets, 30,000 volumes, 48,900 attachments, a loaded machine), the time from the
start of a term to the last shard's registration was 1.5 and 2.3 s. It fell to 0.8 and 0.9 s with three changes that
were not measured separately: targets hear of the new leader before nodes, large messages are parsed in an arena, and
the per-volume tables are sized once.

A later profile of real processes (2.2 s of samples over both standbys) had 0.46 s of decoding, 0.9 s of registrations and
0.2 s for the status that the command line requests first. At full size the failover fell from 3.4 to 1.9 s with the first
three of these changes, which were not measured separately:

- A standby decodes its copy once the leader is 350 ms late, and uses the result if the metadata is still the same.
- A status request waits for the registrations, for at most 2 s, instead of describing 160 targets as down.
- Woken groups are a vector and a flag, and volumes are in an open-addressing table.
- Already in the run with 3.4 s: the takeover delay is 1 s instead of 1.2 s, and groups are reconciled once after the
  registrations instead of once per replica.

Allocation was about 40% of the unit test's profile, much of it deep copies of records. Sending them pre-encoded cut
attach from about 12 to 3.5 s (different machines). Preloading jemalloc into the older code took 30 to 60% off each step;
it was not adopted, because the stubs fragment the same heap and so overstate the gain, and the binary also runs targets.

None of this made the time linear: four times the size still costs five to seven times. The profile at scale 1 shows no loop
over the whole cluster per request. Two untested explanations are cache and TLB misses (huge pages took 22 to 40% off at
scale 1), and that a round of 256 requests is spread over four times as many messages.

| Bug found by reading the code | Fix |
|---|---|
| A deposed leader answered a fence with "no attachment" from memory, so G3 depended on a timeout. | Every reply to a change waits for a commit, an empty one if need be. |
| A node that registered twice on one session lost the binding of an attachment whose reply was in flight, which then looked silent. | A repeated registration only adds bindings. |
| Each restart of a target left an entry in each of its volumes. | Entries of closed sessions are dropped before the table grows. |

## Detecting old metadata

Comparing a target's revision with the current one fails, because a restored manager can commit until it has
overtaken a late target. The comparison is with the revision loaded at the start of the term, or the one sent to that
target since. Drives do not store every id, so recovery moves all counters to the next multiple of 2^40.

| Bug | Found by | Fix |
|---|---|---|
| A target that was removed and started again in one term looked like proof of old metadata. | Reading the code | Removal keeps its sent revision. |
| A group that was installed but never active made recovery refuse for ever. | The simulator | Targets learn of a volume, or of a larger size, only after its new groups serve. |
| A backup that lacked only attachments went undetected after all targets restarted, and an id was issued twice. | The simulator | Targets store the revision before they confirm a changed attachment list. |
| The same for an attachment made while all its replicas were down. | The simulator | Each term skips a random number of ids. |
| A leader without metadata confirmed the detach of an attachment that it had never heard of. | The simulator | Only ids that it has issued are confirmed. |
| Recovery ran while the only targets with data were down, and found no volume. | The simulator | It waits for every target that it has seen with data, and for every volume that a shard or a node knows. |
| A group whose only reachable replica had installed an epoch but never served counted as empty. Its volume, on the absent drives, was deleted when they returned. | The simulator | Recovery waits for the drives that the installed epoch names, and never reuses such a group. |
| Recovery revived a volume that all but one target had deleted. | The simulator | Targets report their deletions. |
| A reservation request delayed in an old connection ran after its repetition had been refused. | The simulator | A peer's newer connection supersedes its older ones. Remembering refusals would have covered only some requests. |
| A shard that registered again on its session forgot its repairs, and the fence waited for ever. | Reading the code | The repairs are requested again. |
| A shard that reported a volume during a fence missed its later deletion. | Reading the code | Every reporting shard is recorded. |

One limit remains. A manager on an old backup that reaches only targets as old as the backup cannot notice, so the
manual says never to restore one.

## A reservation command ran twice after a metadata recovery

Seed 800278464 at 9a54483, one of 278,471. An unregister took effect, its reply was lost, and then the metadata was lost. The
recovered manager had no idempotency keys, ran the resent command again and answered "conflict", although the first run had
released the reservation. No access rule was broken, but the answer was wrong. The keys are now part of the attachment's record,
which the targets keep. The same trace had five commands of one attachment pending, against four remembered keys, so the client
now sends at most four at a time. Marking resent commands and failing them after a recovery was the other option; it would have
left the caller to find out what happened.
