# Independent check

The product's history recorder and checker share authors, and so assumptions, with the product. `tests/independent`
shares no code with them. A model that had not read `src/` wrote it, with its own NBD and NVMe/TCP initiators and the C
API through ctypes. Four more models, which had read parts of `src/` but written none of it, extended it.

```sh
tests/independent/run                                  # as root; about 3 minutes
tests/independent/run --seed 4 --random-seconds 170    # the seed fixes the choice of faults, not the workload
tests/independent/run --drive-size 192M --no-encrypt   # more reclaim, and block data in plain text
scripts/test-guest -k independent                      # ublk, nbd-device and the kernel's NVMe host
```

## Promises

"Host" stands for the C API, NBD and NVMe/TCP, and "guest" for the kernel's three drivers in QEMU.

| Promise | Check | Through |
|---|---|---|
| An acknowledged write survives the loss of any one target | Every block is read at the end without each target in turn; these reads are part of the history | Host; the guest loses two targets in turn |
| It is durable without a flush | No flush is ever sent; power loss on all targets | Host, on separate machines |
| Each block is linearizable for whole and partial writes, discards, compare-and-write and reads | Exhaustive search per block, on the state of its 8 sectors | Host, guest (no compare-and-write) |
| A block is atomic; discarded space reads as zeros; a miscompare writes nothing | The same search | Host, guest |
| A failed write takes effect at most once, is never reverted, and never overwrites a write begun after its error | The same search, with the write optional | Host |
| No write takes effect after a reported fence or detach | The report is the deadline of the attachment's writes; a later write must fail | Host, guest |
| The same after a conflicting attach with `--preempt`, and after another node's reservation | The same deadline | Host |
| Copies are identical after recovery | `volume verify`, and the reads without each target | Host, guest |
| IO stalls for at most 10 s, not counting the client's pauses | Duration of every request, with no tolerance | Host, guest |
| IO never returns wrong data | Each sector is a hash of its volume, its address and a unique tag | Host, guest |
| Corrupt data is never returned | One byte of every current sector on one target is changed; all blocks are then read | Host |
| A paused exclusive attachment resumes unharmed; a shared one is fenced | No error, and no success, after a pause of 11 s | Host |
| A planned restart of `serve` and a resize lose no request | No error on the exclusive volumes; the history of all | Host, guest (restart) |
| No write of a lost connection lands after a reconnect | The next handshake is the deadline of 528 unanswered NBD writes, or 15 NVMe writes. A half-open NVMe connection sends 15 more afterwards | NBD, NVMe/TCP |
| A large read may use either replica | 1.5% of reads are long, and are part of the history | Host, guest |
| A preallocated drive keeps the same promises | Two of the four drives are preallocated, and small enough for their zones to be reused | Host |
| IO continues without managers | Every node completes a request while all are dead | Host |
| A write that returned `TWINBLOCK_FENCED` takes no later effect | Its reply is its deadline | C API |
| A resend never lands over newer data, or after a fence | A request lasts from its first transmission to its last reply, and a reconnect is no new attachment | NBD, NVMe/TCP, QEMU |
| Requests that never overlap outlast daemon crashes | No read or write fails; a repeated discard may, see the findings | NBD, NVMe/TCP, QEMU |
| A restarted replica or an etcd backup never serves old data | Readers that attached earlier, and have seen no write, read while the mirror is absent | C API |
| Service and every copy return with the mirror | `volume verify` and a read of every block, with no command unless a drive no longer opens | Host |
| One command ends the wait after a site power loss | The one that the status names; then every block is read without the absent target | Host |
| After a clean stop and a reboot, an absent target needs that command too | The status must name it | Host |
| Data moves off a drive above 60% | A replica of the recorded volume moves with no command, and no request fails | Host |
| The copy count changes online, and `cluster wait` returns once the third copy is complete | No request fails from 2 to 3 or back. Every block is read without both original replicas | Host |
| A slow target is evicted, and returns after its probation | A target that is stopped for 100 of every 125 ms becomes `slow`, and later `up` | Host |
| The loss of its mirror during the copy loses nothing and needs no command (R9) | The mirror is killed after 16 of about 70 MiB. Without it, IO resumes, every block is read and the health becomes `ok` | Host |
| An earlier loss of the mirror costs only time | It is killed at the eviction, and returns after 1.9, 2.3 or 4 s, by seed; every block is read | Host |
| A fence completes while mirrors are cut from each other | The fenced writer reaches only one of them. The fence and a read of every block end during the cut | Host |
| IO resumes with up to half of the targets cut from the nodes | Both replicas of a group, 2 of 5 targets; every block is read during the cut | Host |
| A flood fences no node, removes no target and starves no volume (T8) | 80 MiB in flight on drives of 12.5 MB/s for 9 s: no recorded request fails, and the epochs stay | Host |

Not checked here; `tests/cluster`, `tests/guest` and the simulator cover them with the product's own checker:

- The resends of the kernel's own drivers.
- Reservation types other than write-exclusive, rate limits, access control, revocation, and whether encryption hides data.
- Full or hung drives, wrong clocks, and whether a salvage or a corruption of all copies loses more blocks than it must.
- The thresholds, delays and exceptions of an eviction, exactly equal shares in a flood, and rebuilds that do not fit.
- Exports that resume separately, whose IO waits without a timeout; the ends of resend windows; hardware ids of clones (E7).
- Scale, reconnect storms and latency during a rebuild. Each volume holds 10 MiB, so few faults hit a rebuild.
- That a write is on every copy at the instant of its acknowledgement, and copies byte for byte without `volume verify`.

## Method

In the scenario `failover`, the cluster has 3 managers and 4 targets. 15 nodes with 2 to 4 threads use two shared volumes (2 and 3 copies)
and three exclusive volumes with read-only readers. 60% of requests go to 32 blocks per volume, and the rest to 2,044.
0.3% of writes and 1.5% of reads are up to 336 KiB long. 2% of writes start a burst of 24, which obtains a range lock. Two threads share each NBD
or NVMe connection, and every second library thread uses `twinblock_submit`. `scenario.py` prints its faults.
`damage` and `outage` use 5 targets with two drives and two shards each. In `resend`, stock `qemu-nbd` is a reconnecting client that
exports the volume again to the recorder. `eviction` uses 5 targets, one group per volume, three shared writers and an exclusive one.

Every run also tests the checker. It appends 17 falsified endings to a recorded block history, such as a stale read, a
torn block, a write that takes effect after a fence and two compare-and-write winners. Each must be rejected, and a
valid twin of each accepted.

## Broken builds

| Build | Result |
|---|---|
| Targets accept a range-locked write without its lock (L7) | 94 violations |
| Release 1.0.0, with two command lines adapted | 554 violations in `resend`, and 3 in `damage` |
| Targets ignore fences (T1) | **Passed** at first; 77 violations with the step below |
| An NBD handshake does not wait for closed connections | 13 to 15 violations in each of 4 runs of `reconnects.py` |
| A new NVMe controller does not close its predecessor | 15 violations in each of 4 runs of `reconnects.py` |

Wrong guess: pausing six clients with packets held in the network tests the fence. Only 16 requests were held, few of them
writes of rarely used blocks, and the other writers overwrote those before anybody read them. The scenario now also holds
48 requests on volumes that nobody else writes, and reads those before and after it releases them.

## Totals

| Where | Commit | Runs | Requests | Longest stall | Violations |
|---|---|---|---|---|---|
| One machine, tmpfs | 33d044d, d7077af and two earlier | 11 | 6,704,543 | 10.058 s | 0 |
| 9 machines | d7077af | 1 | 335,896 | 10.004 s | 0 |
| One machine, tmpfs, 10 or 150 s of random faults | 5cbe4c1 | 3 | 1,929,661 | 9.765 s | 0 |
| QEMU guest | 5cbe4c1 | 1 | 7,334 | 2.077 s | 0 |
| 10 machines | 5cbe4c1 | 1 | 333,359 | 9.752 s | 0 |
| One machine, tmpfs, 10 or 40 s of random faults | 175a275 | 3 | 1,099,334 | 9.767 s | 0 |
| QEMU guest | 175a275 | 1 | 6,510 | 1.649 s | 0 |
| 10 machines | 175a275 | 1 | 306,350 | 9.752 s | 0 |
| One machine, tmpfs, 10 to 170 s of random faults | 9a54483 | 5 | 3,185,216 | 9.774 s | 0 |
| QEMU guest | 9a54483 | 1 | 7,616 | 0.910 s | 0 |
| 10 machines | 9a54483 | 1 | 353,527 | 9.751 s | 0, with the clock offset subtracted |
| One machine, tmpfs, 10 or 40 s of random faults | 4ffbcaf | 3 | 1,361,754 | 9.763 s | 0 |
| QEMU guest | 4ffbcaf | 1 | 7,684 | 1.151 s | 0 |
| One machine, tmpfs, 10 or 40 s of random faults | 013db2c | 3 | 1,205,103 | 9.789 s | 0 |
| QEMU guest | 013db2c | 1 | 7,325 | 1.475 s | 0 |
| 10 machines | 013db2c | 1 | 329,122 | 9.751 s | 0, with the clock offset subtracted |
| One machine, all four scenarios | cb3766a, c38a011 | 2 | 1,174,439 | 9.765 s | 0 |
| One machine, single new scenarios, 10 to 60 s of random faults | 910af56, cb3766a | 9 | 1,049,113 | 9.754 s | 0 |
| One machine, single scenarios, while `eviction` was written | 78b72cb | 8 | 971,234 | 9.755 s | 0 |
| One machine at a load average above 100: all five scenarios twice, and 5 single ones, 3 of them on 2 cores | 552b574, 350aebc | 7 | 1,747,021 | 9.767 s | 0 |

The first two rows are from before the check was extended, and tolerated 0.25 s. [testing.md](../../docs/internals/testing.md) lists the
faults on 10 machines. There, `history check` also passed 1,082,136 operations at 5cbe4c1 and 1,029,064 at 175a275. The hot
block among them is for write combining (T7), which needs 8 concurrent writers: more than the independent checker can search.

## One-time checks

These ran at 9a54483, and are not in CI.

| Promise | Check | Result |
|---|---|---|
| TLS key updates lose nothing | `twinblock bench` with 1 MiB requests on an encrypted cluster for 13 minutes. 2^23 records hold at most 137 GB | Both connections stayed open for over 206 GB in each direction; no error or wrong block |
| `volume verify` lists the lost ranges | Both copies of a group erased and salvaged. The list was compared with a read of each block: then, after random writes and discards, and after killing each target and restarting the cluster | Equal each time: 1,024 blocks, then 551 |
| A planned restart keeps the reconnect promise | SIGUSR1 within 0.3 s of the start of each of 60 reconnects | No violation; no reconnect took over 1 s |

## Findings

- An IO that could not proceed failed up to 58 ms after the promised 10 s, which the checker first tolerated. The client
  now ends it 250 ms early. The longest stall since was 9.81 s, at a load average of 100.
- With an assumed clock error of 100 ms between two machines, a burst's 24 writes all overlap, and the search exceeds its limit.
  The first history of 10 machines passes with 20, 10 and 4 ms, which are stricter.
- Wrong guess: two machines' clocks agree within 10 ms. With that tolerance, the history of 9a54483 had 58 violations, all on the
  volumes that both machines share. Reads on one machine ended up to 14 ms before the other began the writes that they returned.
  A UDP exchange measured an offset of 18.1 ± 1.3 ms. With that subtracted, the same history passes with a tolerance of 10, 3
  and 0 ms. Measure the offset before and after a run: in that of 013db2c it drifted from 7.6 to 14.5 ms.
- Two local runs at 9a54483 aborted because their stopped processes disappeared when the launching shell command ended. The same
  seeds then passed. That the shell ended them is inferred from the timing, and was not traced.
- The recorder now measures its own pauses above 0.25 s, such as those that the host of a virtual machine causes, because
  the promise excludes them.
- After a power loss on all targets, a few shared partial writes failed with the documented "outcome unknown" error of L4.
- Clients whose requests never overlap got IO errors after daemon crashes: 101 in 103,231 requests, 2 of them through QEMU. All
  were discards of a range that the client had discarded before. The daemon cannot tell those from a resend, so the check
  permits and counts them. At c38a011 there were still 64 in 36,365. The workload repeats 9 ranges per thread.
- After `cluster stop` and a reboot, three of four targets wait for `confirm-drives`, although every drive is sealed: a metadata
  backup and images from one earlier stop would match each other. The manual said otherwise, and the command answered that
  nothing had waited. One of two targets also needs `confirm-metadata`.
- Wrong guess: faults on one target's drives never need an operator. After a reboot of its mirror they do, and an old image can
  replace the last complete copy during a rebuild. The scenarios then follow the status.
- Wrong guess: reading every block repairs every copy. In one run of `damage` a read failed after the next step had destroyed
  the mirror of a damaged drive. Its files were not kept, so the cause is inferred: 2 of about 40 later `volume verify` runs found damage
  that the reads had missed. Each step now waits until the scrub has repaired every copy. Without that wait, 1 of 18 further steps
  left a damaged copy after every block had been read. The code allows a second cause, which no run has shown: a flipped bit in a
  half-written block before the last commit, on a replica that then serves without its late mirror. A `syncing` replica cannot
  disprove such a write (R4), so the block stays unreadable until it is overwritten.
- One search exceeded its limit. The recorder counted each reconnect to a fenced QEMU as a new attachment, so thousands of failed
  writes had no deadline, which is the likely cause. They now keep the fence as their deadline.
- At 78b72cb `outage` aborted: after a clean stop and a reboot, four of five targets now wait for `confirm-drives`, as M2 requires.
  The step now expects that advice. Wrong guess: this one command ends the wait, as after a power loss. A read then failed, because
  the command ends the 60 s of a cold start only for groups that lack a proof, and sealed drives have one. The step keeps its `target drain`.
- Unthrottled, a copy of 70 MiB ends in about 1 s, so `eviction` limits the mirror to 2 MB/s. A debug log confirmed the automatic
  salvage: it began 2.1 s after the kill and took 1.1 s. In that run the flood's own requests took up to 7.1 s, and the recorded ones 0.07 s.

## A paused client that had exited

One `failover` run beside other test suites failed, because a paused client's process no longer existed when it was to be resumed. Its files were not kept,
and the cause is unknown. A stall of the step before it, which rebuilds a blank drive, would explain it: a recorder gives up after 90 s.
