# Long checks of release 1.3.0

## The final code

The product code of dd47b943 differs from that of 39375ce2 only in `drive remove`. Testers are models.

| Check | Commit | Result |
|---|---|---|
| `.ci/run` on 8 cores | dd47b943 | Passed with a warm compiler cache. 43 cluster tests skip a stall goal there. A cold run at 39375ce2 took 46 minutes up to the end of the cluster tests, of which [one failed](../defects/stale-files-of-libfaketime-failed-tests.md). The estimate for all steps is 65. |
| `scripts/test` on a VM with 32 cores | 39375ce2 | Passed up to `scale`, with the stall goals of the cluster tests and the sanitizers. |
| `scale` with 120 nodes there | both | **The first run missed four goals,** with stalls of up to 2.4 s before the kill and 3.4 s after it. The second passed, with 0.08 and 0.37 s. Not traced. |
| `scripts/test-scale` at full size there | dd47b943 | **Missed 12 goals** in one run. 16 requests failed during the recovery of a rack, and a leader failover took 6.2 s. The history and the copies were correct. No earlier commit ran on that VM, so a regression is not ruled out. |
| `guest`, and its extended tests | dd47b943, 39375ce2 | Passed, including the set-up that timed out below. Its cause is still unknown. |
| A tester's record of requests | 39375ce2 | 6 runs with 119,570 requests, and two upgrades under load from each of 1.1.0 and 1.2.0: no violation. |
| Simulator | dd47b943 | 2 of 51,639 new seeds [failed](failing-seeds.md), both in a wait. 15,151 ran with `--destroy-data`. |
| Reproductions of earlier releases' bugs | dd47b943 | 209 of 210 pass. [A rebalance of nearly full drives](../defects/rebalance-left-full-drives-without-space.md) failed in 2 of 4 runs. |
| Reproductions of the bugs of 1.2.0 | dd47b943 | 135 of 142 pass unchanged. Five fail in the set-ups that are adapted below, and were not run adapted. One failed its set-up under load, and then passed three times. Repeated discards still fail. |
| `scripts/test-packages`, and a new Debian root | | Not run again. |

## An earlier candidate

The product code is that of 46de643b, unless a row names another commit. Testers are models.

| Check | Result |
|---|---|
| `scripts/test` | Passed. |
| `scripts/test-scale` at full size, with encryption | No goal missed, in one run. Earlier commits missed two: 5179c8d and f7bb60d stalled shared volumes for 2.7 and 9.75 s with no fault, and took 3.5 and 4.2 s for a leader failover. |
| `scripts/test-packages` | Passed. |
| `scripts/test-guest -m extended` | **Failed:** 40 passed and 5 failed as expected, but `test_nbd_device_resumes_at_once_after_a_crash_during_its_resize` timed out in its set-up, in two of two runs. That is not traced. |
| A new Debian 12 root | `scripts/demo` passed at 5311db34. `scripts/test` did not pass there in one piece: its unit tests passed at f1ca0621, lint then found two unformatted tests, and two cluster tests had [races](review-of-changed-fault-tests.md#changed-after-this-review) at a69252ad. Its other steps did not complete. |
| A tester's record of requests | About 150 runs at 34c865d2 and 11 on this code, with no violation. They omit kernel devices, clones, clocks, upgrades, scale and the time limit of exports. |
| Upgrades under load from 1.1.0 and 1.2.0 | 21 random runs of a tester at 34c865d2 lost nothing. On this code, only those of `scripts/test` ran. |
| Simulator | 204,000 new seeds, of which [six failed](failing-seeds.md) |
| Reproductions of earlier releases' bugs | 210 of 210 pass, with the expected feature level raised to 4. |
| Reproductions of the bugs of 1.2.0 | 141 of 142 pass, five of them adapted as below. Repeated discards behind a relay still fail. |

| Adapted script | Why |
|---|---|
| Two of a retried HTTP deletion | The request now needs a `volume_id`. |
| The loss of a mirror after a probation | The evicted replica now rejoins first, so the script no longer requires its absence. |
| Clones of encrypted drives; a replugged encrypted drive | `drive unlock` now refuses other hardware ids, so both pass `--accept-new-device`. For the second that is a new wait for an operator, and a known issue. It also accepts the state `hung`. |
