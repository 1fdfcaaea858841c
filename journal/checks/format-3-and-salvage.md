# Independent check of drive format 3, salvage and the upgrade from 1.1.0

A model that had written none of the product ran this check on real processes, for about 30 minutes. It read the new code to choose
its faults. The machine had 32 cores and a load average of 30 to 110, so no latency was measured. The code changed during the check:
most runs precede commit 5c4faefe, and only the last 25 salvages from a stale replica include the fixes below.

## Promises

`tests/independent/run` recorded every request and reply through the C API, NBD and NVMe/TCP. All five scenarios ran with `--seed 71
--random-seconds 30`, and all but `resend` again at 5c4faefe with `--seed 72 --random-seconds 15`. That is 1,958,451 requests, of which
83,488 were discards, under 203 faults. The checker found no violation.

| Promise of the requirements and of `docs/guide/consistency.md` | Check | Result |
|---|---|---|
| An acknowledged write is on every current copy, and survives the loss of one target | Every block is read without each target in turn, with two and three copies | Holds |
| It is durable without a flush | 333 power cuts of a FUSE drive that tears and drops unsynced writes, on one target or all; only through NBD | Holds |
| Each block is linearizable, with partial writes, discards and compare-and-write | A search of all orders for each block | Holds |
| A failed write ends as old or new, and never replaces a later write | The same search | Holds |
| No write takes effect after a reported fence | Clients are cut off and paused for 30 s; 58,268 writes were sent after a fence | Holds |
| A target's death splits no mirror, and a rebuild brings back no old block | Kills, cuts and a blank drive under load, with about 15 attachments | Holds at that size |
| Copies are identical after recovery | `volume verify`, before the final reads | Holds |
| IO ends within 10 s, and never returns wrong data | The duration and content of each request | Holds; the longest took 9.76 s |
| A salvage lists what it cannot prove, and returns no old data | The listed ranges must equal the unreadable blocks | Holds |
| It keeps the surviving versions of those blocks | The acceptance must return the last acknowledged write if a surviving drive file had it | **Broken in three ways**, since fixed |

In each scenario the checker rejected 17 falsified records, and accepted their controls.

## Random faults

Throwaway scripts on the cluster harness ran these through NBD. The first two used a second linearizability checker, which rejected all 20
records with an injected stale or corrupt read. The others kept one request per block in flight, and compared each read with the last
acknowledged write and the failed ones after it. The counts are those of the runs that completed.

| Scenario | Runs | Requests |
|---|---|---|
| Conversion from 1.0.0 (17 runs), 7ba0b0d (25) and 1.1.0 (14) after a stop, kill or power cut. 29 runs had full drives, and 153 power cuts followed within 300 ms of the start of a conversion. | 56 | 1,770,131 |
| Live upgrade from 1.1.0 in a random order, with cuts, fences and kills of up to three targets between the steps | 37 | 1,294,261 |
| Half-written blocks, fences and interrupted rejoins; the last complete copy is then erased and salvaged | 38 | 254,857 |
| A salvage from a stale replica, then returning replicas, drains, corruption, a second salvage, and an acceptance under writes and kills | 80 | 685,488 |
| A replica crashes during its rejoin while the latest blocks of its mirror are corrupt; 22 runs with a volume that fills the drives | 47 | 108,509 |
| Map pages are damaged for a while on every replica | 65 | 317,937 |
| The last log record is misread for a while | 32 | 244,590 |

## Findings

| Finding | State |
|---|---|
| **Data loss.** A replica that a salvage had assumed lost returned while the members restarted. It was erased before it supplied its versions, so the acceptance returned old data. | Fixed |
| **Data loss.** The same, if it rejoined, left before its copy ended, and the metadata was then recovered | Fixed |
| **Data loss.** The same, if it returned under release 1.1.0 | Fixed |
| Never-written blocks stayed lost after an acceptance | Fixed |
| After a reboot, a group waits although each replica has restored its last commit | Known issue |
| An interrupted map repair on full drives can wait for an operator | Known issue |

A target that returns after `target remove` supplies no versions, which follows from that command.

Eight runs on full drives ended early, so their final content was not checked. Five waited in `rebuild_without_space`, and one in the map
repair above. In one, the acceptance was refused for lack of space. In one, reads failed for blocks whose last write had been refused;
that matches a known issue, but was not traced. Before 5c4faefe, full drives also freed damaged map pages, which was a known issue then.

Three salvage runs ended early because the script did not handle a refusal or a second volume.
The FUSE drive's full file system does not reuse freed space. On it, drives of format 1 opened only after space was added.

## Not covered

- The size of the requirements: 4,000 attachments, reconnect storms, 40 TB, and latency during a rebuild.
- Kernel initiators, block devices, and a conversion on a real full file system.
- An upgrade with several managers, or by `cluster restart`.
- A power cut during a salvage or acceptance, and either of them on a volume with several groups. Most kills probably missed the acceptance,
  which took about 100 ms.
- Data that fails its checksum throughout a salvage, and diverged replicas.
