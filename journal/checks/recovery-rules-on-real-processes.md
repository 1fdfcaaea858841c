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
Not run: resends through NBD or NVMe, restored drive images, full drives and corruption.

## Open findings

- **A restarted target registers, but its drive does not report for 80 s** (seeds 6 and 9). It logs no error, the status lists the
  drive as up, and `recover-metadata` names it as missing and offers `--allow-missing-targets`. The cause is not traced, and
  another restart was not tried.
- A target is killed, all hosts reboot 1 s later, and the metadata is erased (seed 1). After a recovery with all three drives, all
  six groups wait with `incomplete_recovery`. It is not established whether the manual's conditions for that wait held.
- With two targets, one of which returns diverged, `groups_unwritable` advises to "start or add a target" although both run (seeds 2 and 14).
- `volume salvage` can print "an earlier salvage lost blocks" although every block is readable. Not traced.
