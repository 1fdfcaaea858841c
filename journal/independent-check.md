# Independent check

The product's history recorder and checker share authors, and so assumptions, with the product. `tests/independent`
was written by a model that read the requirements, the client documentation and the public header, but not `src/`.
It has its own NBD and NVMe/TCP initiators, and calls the C API through ctypes. It found no violation.

```sh
tests/independent/run                                  # as root; about 95 s, or 112 s on 2 cores
tests/independent/run --seed 4 --random-seconds 170    # the seed fixes the choice of faults, not the workload
```

## Promises

| Promise | Check |
|---|---|
| An acknowledged write survives the loss of any one target | Every block is read at the end without each target in turn; these reads are part of the history |
| It is durable without a flush | No flush is ever sent; power loss on all targets |
| Each block is linearizable for whole and partial writes, discards, compare-and-write and reads | Exhaustive search per block, on the state of its 8 sectors |
| A block is atomic; discarded space reads as zeros; a miscompare writes nothing | The same search |
| A failed write takes effect at most once, is never reverted, and never overwrites a write begun after its error | The same search, with the write optional |
| No write takes effect after a reported fence or detach | The report is the deadline of the attachment's writes; a later write must fail |
| Copies are identical after recovery | `volume verify`, and the reads without each target |
| IO stalls for at most 10 s, not counting the client's pauses | Duration of every request, with 0.25 s of tolerance |
| IO never returns wrong data | Each sector is a hash of its volume, its address and a unique tag |
| A paused exclusive attachment resumes unharmed | No error after a pause of 11 s, on each interface |

Not checked:

- ublk, `nbd-device` and the kernel's NVMe host; the daemon's planned restart and resumption after a crash.
- Reservations, `--preempt`, resize, rate limits, access control and encryption.
- Full, hung, corrupted or rolled-back drives; scrub, salvage and `recover-metadata`.
- Requests above 16 KiB; `twinblock_submit`, caller threading, and several requests in flight on one NBD or NVMe connection.
- Error codes for invalid requests; the 5 s and 8 s limits of automatic fences; wrong clocks.
- Scale, reconnect storms and latency during a rebuild. Each volume holds 8 MiB, so rebuilds are short and few faults hit one.
- That a write is on every copy at the instant of its acknowledgement. Clients see only the consequences.
- Copies byte for byte without the product's help: the drive files were not parsed, and a rebuild can run between the reads without each target.

## Method

The local cluster has 3 managers and 4 targets. 15 nodes with 2 to 4 threads use two shared volumes (2 and 3 copies)
and three exclusive volumes with read-only readers. 60% of requests go to 32 blocks per volume, and the rest to 2,044.

Faults: target kill, freeze and isolation; a target cut from the managers; a one-way cut to a client; a blank drive;
six clients paused for 30 s and fenced, four of them with packets held in the network until after the fence; fences of
running clients; a killed `serve`; the leader killed with a target; the whole cluster killed for 11 s; then rounds of up to
three overlapping random faults.

Every run also tests the checker. It appends 13 falsified endings to a recorded block history, such as a stale read, a
torn block, a write that takes effect after a fence and two compare-and-write winners. Each must be rejected, and a
valid twin of each accepted. The checker was not run against a deliberately broken build.

The run on separate machines used 9 virtual machines: 3 managers, 4 targets with `buffered_io = true`, and 2 with 9 client
nodes each. Its faults were:

- Power loss, which drops unsynced writes: on one target; on all managers; on all targets and managers while one target was
  isolated; on all targets three more times, the last time with one target left off for the final reads.
- A partition of one manager, one target and one client machine from the rest, with fences issued from the majority.
- A one-way cut, a paused target, six clients paused for 30 s and fenced, and a blank drive under 2% packet loss.

One volume was shared by both client machines. Its history passes with an assumed clock error of 100 ms, and also of 20 ms.
Here the final reads ran with all targets and without one, not without each in turn.

## Totals

| Where | Build | Runs | Requests | Longest stall | Violations |
|---|---|---|---|---|---|
| One machine, 32 cores, tmpfs | 33d044d and two earlier | 7 | 4,548,600 | 10.006 s | 0 |
| One machine, 2 cores, tmpfs | d7077af | 4 | 2,155,943 | 10.058 s | 0 |
| 9 machines | d7077af | 1 | 335,896 | 10.004 s | 0 |

No run failed or was discarded. The first lacked the random faults and the pause of exclusive clients.

## Findings

- The default timeout equals the promised 10 s, so a client sees the error slightly after the limit: by up to 6 ms, or 58 ms on
  2 saturated cores. Every run has such a request. Read literally, "at most 10 s" needs a slightly shorter timeout.
- `twinblock serve VOLUME --nvme-tcp` does not print the subsystem NQN. The recorder gets it from the discovery log.
