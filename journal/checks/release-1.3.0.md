# Long checks of release 1.3.0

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
