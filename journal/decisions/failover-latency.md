# The stall of a failover at the deployment's load

## Problem

In B9 a killed target of 4 GiB stalled writes for 752 ms (goal: 50), and a frozen one for 1.29 s (goal: 1.2).

## Detecting the exit

Linux frees a dead process's memory before it closes its sockets. A prototype measured 765 ms at 4 GiB, and 0.4 ms with a sentinel.

| Option | Result |
|---|---|
| A child waits for a robust mutex, and shuts down its copies of the manager sockets | Chosen. The manager notices after 0 to 3 ms. |
| A child that shares the descriptor table | Not built. It would hold the drives and their locks after the exit. |
| A child that shares the memory, so that the target frees none | Not built. The OOM killer ends both, and thousands of sockets still close one by one. |

A signal to the whole cgroup also kills the sentinel. The benchmark's ballast is now excluded from the fork; otherwise the sentinel would keep
it mapped, and the exit would be cheaper than a real target's.

## Measurements

B9's load with debug logs in the servers, on an idle 32-core AMD EPYC VM. Three alternating runs each, in ms after the fault. The second
column adds three changes: a survivor compares no descriptor at an activation, a node gets ten deltas at once instead of four, and the
silence timeout is 800 ms.

| | Sentinel | With the three changes |
|---|---|---|
| Killed: the manager notices | 0 to 2 | 0 to 3 |
| First epoch active | 7 to 14 | 8 to 13 |
| First replica serves | 91 to 112 | 97 to 134 |
| Longest stall | 302, 311, 398 | 294, 299, 376 |
| Frozen: first shard silent | 874 to 975 | 625 to 715 |
| Longest stall | 1,491, 1,579, 1,677 | 1,073, 1,213, 1,235 |

## Wrong guesses

- The design ranked a spare that is committed in advance, with a reserved epoch, above all other steps. Both commits, the installs and the vote take
  about 10 ms together with SQLite, so E1 and M4 stay as they are.
- Storing and comparing descriptors was 22% of a target's profile during a failover at a twelfth of the load. Skipping the survivor's part
  gained nothing measurable, nor did the larger burst.

About 100 ms pass between an activation and its replicas' service, and up to 200 ms for the last. With a frozen target, the first silent shard's groups
needed only 20 to 60 ms, and those of the next tick up to 200. So the backlog's retries probably delay the activations. Three changes follow from that:

- Nodes get the record once its replicas have confirmed the activation, and otherwise within 2 s.
- A request that one replica refuses as stale while another is silent is not resent during the first 100 ms or so.
- The late shards of a silent target fail over in one round.

They were measured together, with `bench/run --quick B9` on the same kind of VM. Both columns have a later write path than the table above, and no
debug logs, so the two tables are not comparable. The ranges overlap.

| Longest stall, ms | Without them (`5be59fb5`) | With them (`0e1b67e8`) | Goal |
|---|---|---|---|
| Killed | 115, 148, 160 | 108, 127, 136 | 50 |
| Frozen | 938, 978, 999 | 843, 858, 1,089 | 1,200 |

## One delta, and deferred refusals

A profile gave the manager 70 ms of CPU time per failover, with up to ten deltas per node between the rounds of activations. Now a node gets one, at the
activation, which reverses the first change above. A replica defers its refusals until the activation, and executes nothing meanwhile, so E1 and M4 are unchanged.
The two were measured only together, in three alternating runs on an idle 32-core VM. The ranges overlap.

| Killed target, ms | Before | After |
|---|---|---|
| Longest stall | 107, 136, 152 | 105, 109, 113 |
| With debug logs: last activation decided | 26, 34, 55 | 22, 29, 45 |
| With debug logs: last replica serves | 59, 78, 109 | 82, 92, 102 |

Two later changes have no measurement of their own: the leader polls its sockets after every 32 messages, and the delta waits up to 50 ms instead of 20.

A trace on four busy cores shows what remains:

| Step | CPU time, ms | Option |
|---|---|---|
| The manager plans 96 groups; activates them and encodes their volume states | 5; 15 | |
| Each shard applies about 700 states and stores their descriptors | 15 to 20 | A spare with the states saves about a third, by estimate, for half as many states again on every target. Not built. Storing the descriptors after the service starts needs a review of M6. |
| The manager sends 1,200 deltas | 39 | A write that the survivor answered before the install waits for these. `experiments/unfinished/epoch-notices.patch` has the survivor send the record. |

The backlog then drains at 140,000 to 190,000 writes/s against 100,000 arrivals, and each writer takes a new token.

## Shorter silence timeouts

Four targets of three shards, the manager and 300 nodes ran on four cores of a busy machine, offered about three times what they completed. In one run of
15 s each, no shard was taken for silent at 500, 800 or 1,000 ms. That is too short to give a rate. A shard counts as late at half the timeout, so
with heartbeats every 200 ms, 500 ms leaves a margin of only 50 ms. Probes between mirrors every 10 ms were not built: without any fault, B9 has
stalls of over 10 ms.

## The manager at four times the deployment

CPU seconds in `ScaleTest` on a loaded machine, one run each, before the next change:

| | 1x | 4x |
|---|---|---|
| Create; attach | 21; 3.9 | 181; 26 |
| Leader failover | 2.4 | 13.4 |

Each command scanned the voters twice, of which `count_votes` alone was 8% of the whole test at 1x. It now does so only after a drive's availability has changed.
The failover's profile is flat, led by the allocator, which shares its heap with the stubs and the freed leader. Standbys that apply changes to a decoded
state, and registration by digest, are not built. The design's profile attributes 6.3 and 6.5 of 19.5 s to what they would remove.

Huge pages for the heap, and placement that checks only a winning group, took the leader failover at 4x from 13.1 to 8.2 s, and creation from 100 to 58 s. The placement
change alone gave 12.9 and 92 s. These are single runs under differing machine load. The ratio of 4x to 1x did not improve.
