# B4 and B30 with the shard's scheduler

Two idle 32-core AMD EPYC VMs, one for B4 and one for B30. Release 1.3.0 is `ec11fdf1`, and ran under the new scripts. Every run is listed, in its order.

## B4

`bench/run --quick B4 --medium MEDIUM`, so 8 s instead of 60, after `bench/run B4-floor --seconds 3`. The new code is `9a426cd7`, which precedes the scheduler's change `728c464d`.
Every run verified its data, at 99.9k to 100.2k writes/s, 26.1 cores and 4.12 sends per write. Latencies are in µs.

| Medium | Code | Floor p50; p99 | p50 | p99 | p99.9 | Maximum | Worst volume's p99 | Worst second's p99 | Steal, s |
|---|---|---|---|---|---|---|---|---|---|
| tmpfs | 1.3.0 | 38; 217 | 84 | 303 | 721 | 6,411 | 590 | 401 | 0.2 |
| Modelled NVMe | 1.3.0 | | 172 | 500 | 803 | 2,657 | 803 | 524 | 0.3 |
| tmpfs | New | 43; 262 | 107 | 369 | 918 | 9,982 | 983 | 401 | 2.6 |
| Modelled NVMe | New | | 193 | 590 | 1,180 | 4,657 | 1,278 | 705 | 0.7 |
| tmpfs | 1.3.0 | 41; 212 | 102 | 344 | 918 | 6,962 | 606 | 393 | 0.3 |
| Modelled NVMe | 1.3.0 | | 180 | 623 | 2,490 | 19,779 | 1,180 | 1,081 | 0.3 |
| tmpfs | New | 39; 217 | 92 | 352 | 1,311 | 18,755 | 1,245 | 483 | 0.2 |
| Modelled NVMe | New | | 229 | 803 | 2,163 | 5,710 | 1,540 | 1,081 | 2.1 |
| tmpfs | 1.3.0 | 44; 233 | 90 | 328 | 2,425 | 14,645 | 1,344 | 451 | 0.2 |
| Modelled NVMe | 1.3.0 | | 193 | 573 | 1,049 | 9,822 | 918 | 655 | 0.5 |
| tmpfs | New | 46; 286 | 102 | 369 | 3,998 | 17,023 | 1,409 | 786 | 0.7 |
| Modelled NVMe | New | | 209 | 688 | 1,475 | 4,352 | 1,212 | 836 | 0.9 |

The new code has the higher p99 in all six pairs. It also had more steal time in five, and always ran second. The cause was not traced.

## B30

`bench/run B30 --medium MEDIUM`. The first row ran on B4's VM. The last row is a unity build, and the only run of 1.3.0, so it is no alternating comparison.

| Code | Medium | Overload, s | Drain, s | Peak | Offered | Goodput | Ratio | Timeouts under overload | CPU per write, µs | Steal, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `9a426cd7` | Modelled NVMe | 6 | 2.2 | 73,963 | 147,926 | 66,045 | 0.89 | 7,745 | 15.3 | 1.1 |
| `62e9893f` | tmpfs | 60 | 2.4 | 75,648 | 151,296 | 53,006 | 0.70 | 5,611,187 | 18.7 | 2.8 |
| `62e9893f` | Modelled NVMe | 60 | | 92,078 | 184,156 | **Failed** | | | | |
| `62e9893f` | tmpfs | 60 | 1.7 | 87,028 | 174,056 | 58,248 | 0.67 | 6,626,292 | 17.1 | 0.4 |
| `62e9893f` | Modelled NVMe | 60 | | 93,632 | 187,264 | **Failed** | | | | |
| `62e9893f` | tmpfs | 60 | | 83,954 | 167,908 | **Failed** | | | | |
| `62e9893f` | Modelled NVMe | 60 | | 75,121 | 150,242 | **Failed** | | | | |
| 1.3.0 | Modelled NVMe | 6 | 3.5 | 77,981 | 155,962 | 29,269 | 0.38 | 623,024 | 24.7 | 0.1 |

No stall with a listed drain had a timeout. Goodput counts every successful write, whatever its latency.

### The failed runs

In each, the load of 60 s ended with a report whose first error was a timeout, which the scenario allows. So the report had wrong blocks, copies that were not identical, or no
verified bytes. The script printed only the first error, and now prints these fields too.

Four further runs on a 32-core VM offered 200,000 writes/s from 1,200 nodes to one shard pair on modelled NVMe for 25 s:

| Code | Run | Result |
|---|---|---|
| `62e9893f` | Complete | 2.6 million timeouts, no wrong block in the read-back, and **2 blocks whose copies differed** in the comparison. Goodput 37,000. |
| 1.3.0 | Complete | 2.9 million timeouts, no wrong and no differing block. Goodput 17,000. |
| `62e9893f` | Killed under load | 8 s later, `volume verify` found no difference in 600 volumes without a fence, nor in 600 after one. |
| `62e9893f` | Killed as its read-back began | 3 s later, none in 1,200 volumes without a fence. Its own comparison is unknown. |

The likely cause is that `twinblock bench` compares the copies while timed-out writes still wait in a socket of one target. A failed write may take effect until its fence, so that
would break no promise. **This is not proven:** no differing block was followed until it was equal, and the fields of the four failed runs are unknown. The check was left as it is.
The next step is to compare again after a detach, and to list the versions of each differing block.
