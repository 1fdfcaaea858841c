# The managers' traffic grew with the load

The full scale test added 144 to 166 bytes of manager traffic per write, against a goal of 40, and stalled shared volumes for over 3 s
with no fault. Release 1.0.0 met both goals. A tester, a model, confirmed both.

The figures below are from the phase at rest of `scripts/test-scale --nodes 120 --targets 16 --volumes 3000`, with 27,000 writes per
second, on a 32-core machine that also ran compilers.

## Traffic

| Sender | Added by the load, before | After | Content |
|---|---|---|---|
| 16 targets | 290 and 294 KB/s | 16 KB/s; 38 KB/s with 360 nodes | The usage of every volume on each written drive |
| Nodes | About 290 KB/s | Unchanged | One record per second for each active attachment, for `top` |

**Cause.** A drive waited 5 ms per stored segment between its usage reports, so each sent about 2 KB/s at any write rate. The full test
has ten times the drives, and only 1.5 times the writes.

**Fix.** A drive waits 15 ms per byte of its last report, and at most 25 s. Waiting 100 ms per segment was tried first, and left 86 KB/s,
because a drive with few stored segments still lists all its replicas.

**Cost.** `used_bytes` is more often near its documented age of 30 s.

**Test.** `test_load_on_many_volumes_adds_little_traffic_from_targets`.

## The stall

It does not occur at a tenth of the size, although each shared volume has the same 64 nodes. The longest stall there follows the load of
the machine, from 0.02 s to 1 s, and is about twice that of exclusive volumes, whose writes take fewer round trips. Targets and nodes took
10 cores with encryption and 7 without, in two alternating runs each, with similar stalls. So the full test probably saturates its 32 cores
with encryption, which release 1.0.0 did not use. A full run in plain text met every goal.

The stall also appears at a tenth of the size, without encryption, once the CPU is short. Each row is one run of the phase at rest, on a machine with
a load average above 150. None had an error or a fence.

| Cores of the targets and nodes | Block data | Writes per second | Longest stall: exclusive; shared | Manager bytes per write |
|---|---|---|---|---|
| All | Plain text | 25,900 | 0.28 s; 0.43 s | 10 |
| All | Encrypted | 30,700 | 0.31 s; 0.43 s | 9 |
| One | Plain text | 4,700 | 2.7 s; 3.7 s | 4 |
| One | Encrypted | 5,700 | 2.2 s; 3.0 s | 17 |

So the stall follows the available CPU, and curing it is speed work. Encryption adds no manager traffic while the CPU suffices. The 48 bytes per
write of the full run did not repeat here. Reports are sent per second and the load is a closed loop, so fewer writes would raise that
quotient, but that remains an inference.

## The quotient at full size

Three full runs added 0.99, 0.87 and 1.10 MB/s of manager traffic at 20,700, 21,800 and 33,300 writes per second, which is 48, 40 and 33 bytes per write.
So the added traffic is nearly constant, and the goal is missed when the machine completes fewer writes.

**Wrong guess.** A report had one count for each latency bucket between its fastest and slowest request, which seemed to explain the excess. It now lists
the samples of such a histogram (`LoadMeterTest.ReportOfFewRequestsDoesNotGrowWithTheirLatencyRange`). The third run has that change, and sent no less.
