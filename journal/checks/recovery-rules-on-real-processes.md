# Recovery rules on real processes

A tester who wrote none of the code ran random faults and operator commands against release 1.2.0. An exclusive and a shared
library client compared each read with their own writes: 1,254,232 acknowledged block writes and discards, and 564,302 reads.
No read was wrong. Five of the 15 fault runs ended in a timeout, before the final read of their last round.

| Scenario | Completed |
|---|---|
| Rejoin, then the mirror's death, with a salvage if needed | 46 rounds |
| Random faults, then the death of one or two targets | 17 |
| Power loss with absent targets, and `confirm-drives` if needed | 13 |
| Erased or restored metadata | 12 and 2 |
| `drive format --force` | 26 commands, of which 24 were refused |
| `--accept-unproven-blocks` after all drives returned | 1,052 blocks were current. Another 166, beside a diverged replica, were allowed to be old. |
| Forked groups: `--set-aside` in both directions, faults, then `delete-diverged-replicas` | 5 runs, 38 rounds |
| Upgrade of a serving 1.1.0 cluster, with 1 and 3 managers, then the job of `scripts/demo` and a power loss | 2 runs, with no error, wrong block or differing copy |

Only one run had drives that drop unsynced writes. In the others, a power loss was SIGKILL and the loss of the commit counters.
Not run by that tester: resends through NBD or NVMe, restored drive images, full drives and corruption.

## Second pass

Another tester recounted the figures above from the logs, traced the five timeouts, and added these runs at 7bb83acd. No read was wrong.

| Scenario | Completed |
|---|---|
| A write, discard or write-zeroes loses its reply, is read and partly overwritten, and is resent. Its connection is closed, or half open behind `socat`. Daemon crashes and restarts, and kills of targets and the manager, lie between the steps. | 538 rounds with 723 faults; all 704 resends got `EIO` |
| Random faults again: seeds 6 and 9, one run with drives that drop unsynced writes, and one with forked groups | 396,864 block writes and discards, 165,950 reads |
| A former replica restarts or reboots, its lone mirror is destroyed, and the metadata is lost while a node is attached | 2 runs; the salvage proved every block |
| Both upgrades again, and `scripts/demo` itself, which always creates its own cluster | No error, wrong block or differing copy |

The first version of the resend check reported a replaced write at once. It resent while its first connection was still open, on paths that need not
include a relay, which the manual forbids. [losses-of-1.1.0.md](losses-of-1.1.0.md) has the tests of the earlier known losses.

## The five timeouts

| Seeds | Cause |
|---|---|
| 6, 9 | Wrong guess: the drive of a restarted target hung. An earlier round had formatted that drive, and nobody had run `drive remove` as the status advised. `recover-metadata` awaited the former drive, and advised to start its running target. `--allow-missing-targets` then recovered all data. The advice is a known issue: `test_misleading_advice.py`. |
| 1 | A target was killed, all hosts rebooted 1 s later, and the metadata was erased. The groups waited with `incomplete_recovery`, and the script lacked the lossless command that the status named. Whether a finer rule could avoid that wait was not established. |
| 2, 14 | One of two targets returned diverged, and the script waited for the health `ok`. The status named the commands that end this. Its other advice, to "start or add a target", is only half true there. |

In seed 11, `volume salvage` printed "an earlier salvage lost blocks" although every block was readable. One had, and an acceptance had restored them since.
