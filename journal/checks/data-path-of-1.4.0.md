# The scheduler and the link's window under faults

A model that wrote none of these changes read them, from ec11fdf1 to 600bf6bc, and ran the programs of fe5e2564 and of a later build with the window's fixes.
It compiled nothing. The clusters had drive files in memory, on 8 cores with a load average of 8 to 17. It found no loss and no wrong answer.

## Found

| Find | Evidence | State at 600bf6bc |
|---|---|---|
| `scripts/test` calls `scripts/fuzz` without its required duration. No fuzzer runs, and CI fails before its sanitizer and scale steps. | The call exits 1 with the usage text. | Reported |
| A node with large and small IO has about half the rate of 1.3.0, without any link limit. | See below. | The changelog states the price. |
| A target whose link of 100 Mbit/s bulk IO filled was evicted within 4 s, while other targets carried more. | One run; 1.3.0 does the same. | Intended; the changelog now has the condition. |

The load was `history record --mode exclusive --max-request-blocks 256 --queue-depth 8 --hot-fraction 0.1` on 12 volumes for 3 s, with 1 or 12 nodes in one process.
The nodes of both releases alternated on the same targets, in 8 pairs. Targets of 1.3.0 showed the same difference. It was not measured on an idle machine.

| Node | Requests per second | p99 |
|---|---|---|
| 1.3.0 | 6,600 to 11,900 | 63 to 101 ms |
| New | 2,800 to 5,800 | 285 to 705 ms |

Only argued, from the code:

- A bulk flow that uses several drives is served only while no drive of its shard is behind, so flows of single drives could starve it. With six modelled drives and 12 such flows, its longest stall was 22 ms.
- Only the node's own loop reports its link delay. The delay of a queue of the library does not excuse an old block lock.
- After a connection closes, its sent transfers are resent outside the window.

## Read

`ShardScheduler`, `StepScheduler`, the paced reads and stepped sends of `SocketStream`, `LinkScheduler`, `DelayWindow`, the slices of `IoQueue`, the liveness checks,
the lock-age fence, `ShardAnnouncer` and `WriteGate`.

- A timeout, an abort and a fence cancel a call, which destroys its waiting transfer and frees its room in both windows.
- The buffer of a slice belongs to its request, which cancels its slices before it ends.
- A write's guard approves it before its wait for the link. Its version and grant count are fixed by then, as during a wait in a socket.
- Only tests call `find_cut_service()`. No administrative request, command or library function starts a cut or adds a layer.

## Tried without a find

Each case checked the content and compared the copies. The first five are in `tests/cluster/client/test_bulk_io_faults.py`, and ran twice. The others ran once.

| Case | Link of the node |
|---|---|
| A killed and a paused target, with two and three copies, shared and exclusive | 200 Mbit/s |
| A node paused for 12 s, and then fenced | 200 Mbit/s |
| A cut of 4 s, which keeps or drops the connections | 200 Mbit/s |
| Nodes of both releases during `cluster restart`, from targets of either release | 200 Mbit/s |
| An NBD client that closes, or a daemon that stops, with waiting writes that another node then overwrites | 20 Mbit/s |
| 44 and 57 timed-out requests, shared and exclusive | 8 Mbit/s |
| Drives that fill; two requests got "no space" | 20 Mbit/s |
| A sector writer paused for 3, 0.5 and 10 s. Another one stalled for 1.2 s. | 20 Mbit/s |
| A returning target with 20 nodes, of which 10 could not reach it for 3 s | No limit |

## Not tried

Queues of the library, NVMe and kernel front ends, power loss, hung drives, real drives, memory under a peer that does not read, hundreds of nodes, the simulator and the sanitizers.

## Changed checks

These were read, and not run against a mutation. [Another entry](safety-of-1.4.0.md) has those of drives, the daemon, placement and the status. `model/` and the history checker are unchanged.

| Check | Change | As strict? |
|---|---|---|
| `scripts/test`: fuzzers | Lost their duration | **No;** see above. |
| `scripts/test`: steps | Without arguments it omits the guests and the cluster tests under ASan, which `--long` runs. | CI has all its former steps, and gains the sanitizers. A full run now takes two commands. |
| `scripts/check-merge` | Skips unit test programs that have passed with the same content. Runs 100 seeds per job instead of 20 s. | **No:** a change of only a data file reruns nothing. CI runs all. |
| `scripts/lint` | A full run checks unity batches, and two checks run on single files. | Yes for the configured checks |
| Unit tests at `-O0`, fuzzers in the ASan preset | The code under test keeps its options. | Yes |
| `consistency.md` and the lock-age fence | A full link or a recent outage excuses the old lock of a responsive node. No such fence follows within 3 s of the manager's suspicion. | **No.** A silent node is not excused by the first two. |
| `LongRoundTripDoesNotShrinkTheWindow`, a new test | Failed at 170 MiB, and now requires 166 | **No.** Its comment gives 168 MiB without a window, which was not verified here. |
| `SixteenSendersShareTheLinkOfOneTarget`, a new test | The bulk writes moved out of the small writer's range lock. | The limits are equal, but it **avoids** that combination. |
| The simulator's final read of snapshots, a new check | Accepts a data loss in any volume once an `accept_total_loss` has run, and retries a stale epoch 10 times | **No.** The exemption is not limited to the salvaged volume. |
| The simulator's rules | 14 new rules have directed tests instead of a search for a failing seed. | Yes for the old rules |
| `SmallWritesOvertakeTheBacklogOfAnotherVolume` | Counts slices by their size | Yes in bytes. It no longer bounds the number of requests. |
| `LargeReadHasLessDataInFlightBesideSmallIo` | Expects the same sizes in bytes, from the probes of the other replica | Yes for the chunk window. It no longer observes the data requests. |
| `RevertsARefusedWriteAboveLayer0ToAnUnwrittenBlock`, a new test | Waits 1 s longer | Yes: it asserts content, not time. |
| `RefusesReservedFieldsExceptTheIoClass` | Only the upper half of `layer_id` is reserved. | Yes: the lower half is now in use. |
| Protocol versions, feature levels, releases, `LostBlockSetTest` | Version 4, level 5, release 1.3.0, two layers | Stricter |
| The scale test, the simulator's network and wire monitor | A cut of all nodes, paced reads, full links and an audit of holds | Stricter |
