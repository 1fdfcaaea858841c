# Check of the metadata, resend and lease rules

A model that wrote none of the product read the new code, and tried for 30 minutes to cause a data loss or a wrong answer on real processes.
All scenarios were directed, and most ran once, on 48c93aa7, cef939b9 or 2824b44c. A power loss was a simultaneous SIGKILL with erased host
counters, so no drive dropped an unsynced write.

| Area | Scenarios | Method |
|---|---|---|
| Metadata | 32 | Forced recoveries, switches between histories, a live partition, a mistaken bootstrap, revocations, HTTP retries across three recoveries, image restores with `confirm_site_reboot`, and five recoveries from a power loss by the manual. Three also checked the sector size. |
| Resends | 24, twice | `qemu-io` loses a reply behind a half-open `socat` or nbdkit. The daemon restarts or crashes before or after the overwrite, also from release 1.1.0. |
| `--io-timeout never` | 6, twice | A client abandons writes and a discard while a target is paused for 23 s, and then overwrites them. In three, the daemon crashes. |
| Drive lease | 2 | `drive release-lease`, and then `drive format --force` and `drive add --force`, through a loop device on the last copy. Both were refused. |

## Finds

All concern groups with two histories, so each needs an earlier forced recovery or false confirmation.

| Trigger | Result | On a build with the fix |
|---|---|---|
| A forced recovery accepts a drive image, and the mirror returns with later writes of the same epoch. | The mirror was deleted as a former replica. | It is diverged, and `--set-aside` serves its writes. |
| The same after a false `confirm-drives` on a metadata backup | The same | No fix; see [the known issues](../../docs/known-issues.md). |
| `--set-aside` on a volume of 16 groups, of which 13 had forked within an epoch | The volume mixed both histories, with health `ok`. | Not repeated here; see `test_partly_forked_volume.py`. The choice stays per group. |
| A forced recovery reaches only replicas that were set aside. | It served the rejected history without a wait or a warning. | That history is not served. |
| A write begins after `--set-aside` has returned. | The unused history acknowledged it. | The command is refused while the volume is attached. |
| An HTTP `--set-aside` is retried with its key after the opposite choice. | The history switched back. | The later choice stays. |
| Both histories have created a volume of one name. | The name selected the rejected history's volume, and the other was renamed silently. | It selects the chosen one. |
| Targets return with a revocation that a forced recovery missed. | The credential still worked. | It is refused. |
| `drive format --force` on a drive with a diverged replica | It was formatted without `--skip-last-copy-check`. | It is refused. |

The existing cluster tests of diverged replicas had one group, and forked it only at an epoch change.

## The manual

- After a reboot, the steps of a forced recovery had `volume salvage` before the `confirm-metadata` that it needs, and lacked `confirm-drives`. Both are corrected.
- "After a power loss" ends with `cluster wait`, which cannot succeed once one of two targets is lost. Only the status says to add a target.
- If `--set-aside` leaves a group one replica, the status says to bring back a running target that was just set aside.

## Wrong guesses

- `recover-metadata` does not bypass `confirm_site_reboot`.
- A deletion that only the missed drives record does not delete the continued volume in a later recovery.
- A read failed after `drive release-lease`, but also without it: the group was in its `cold_start` wait.

## Not covered

Kernel front ends, NVMe/TCP, and the sector size that a device shows; etcd and several managers; several shards or drives on a target;
leases across hosts or of release 1.1.0; forks by an earlier release; random faults under load.
