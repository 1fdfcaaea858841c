# Erasure, late writes and the daemon's guards beside older features

A model that wrote none of these changes read them, from ec11fdf1 to 4b9db0b7, and ran the programs of fe5e2564 in local clusters with drive files in memory.
It compiled nothing, and ran each case once or twice.

## Found

Each was seen on real processes. The tests of late writes are in `tests/cluster/operations/test_late_writes.py`.

| Find | State |
|---|---|
| `drive erase` destroyed the only copy of a late write without `--skip-last-copy-check`. | Fixed by b25eb87e, whose author had found it too. |
| It still did if the superblocks read as zeros, because the check needed the drive's UUID. | Fixed by 6fb4c63c, if the current leader has found the late writes. Otherwise a known issue. |
| While the target with the late writes was down, the status omitted `late_writes` and advised `target remove`, which succeeded. | The same |
| In that state, after a restart of the manager, `--restore-late-writes` succeeded with "no known late writes". | Fixed by 6fb4c63c |
| `drive erase` reported success and left the partial last sector of a file, and data that had been written between offsets 8,192 and 24,575 after an earlier erasure. | Fixed by 09f99794 |
| `start_drained` drained the new drive of a `drive replace` on a target that had served, if all its drives were drained. | Known issue |
| In a virtual machine without a PTP clock, `serve --nvme-tcp localhost:4420` was refused as a remote address. | Fixed by 6fb4c63c; not tried again |

Only argued, from the code:

- With the `--config` of one cluster, `drive erase` asks no manager about a drive of another, even if `--cluster` selects that one. `drive format --force` does the same.
- A resumed export skips the check of the reference clock, also if the new command line gives it a remote NVMe address for the first time.
- A restore of late writes checks for writers only at its start. If their drive goes down then, the restore resumes at its return.

## Tried without a find

| Change | Cases |
|---|---|
| Interrupted `target remove` | Repeated after a clean restart of the target, `cluster restart`, `target resume`, and a crash of the manager together with another target. Each drive was erased, and the volume intact. |
| Interrupted `drive remove` and `drive replace` | Repeated after a crash of the target during the erasure, and after its end |
| Erasure | Three copies, a retained volume, a volume deleted just before, and a paused writer. A metadata recovery during an erasure is refused, as with any failed drive. |
| Format without `--force` | A last copy whose first MiB is zero, and foreign data at 20 MiB of an erased drive, are refused. |
| Late writes | A restore keeps a later write and a later discard, through a rename, a resize, `cluster restart` and a drain. The problem follows a retained volume, and a deletion frees the replica. A metadata recovery deletes it, as the known issues say. |
| Unknown NBD clients | The volume's name, the empty name and the printed one, for old and new processes, through a crash of the daemon, a second export and its detach. After an upgrade from 1.3.0 of a cluster with a past recovery, a daemon that reboots before it has had an NBD export prints `VOLUME~ID`. |
| Attach count | An overwritten resend without a new attach succeeds after a metadata recovery, and on targets of 1.3.0. |
| Racks | With the labels `a b -`, `a a b -` and `a - -`: volumes with two and three copies, a resize, a drain or its refusal, and a new volume while a target is down |
| `target test`, audit | A healthy target passes. First attaches are recorded for a read-only node, for a reused name and after a metadata recovery, and so is a preemption. A repeated attach is not. |

## Not tried

Encrypted drives, block devices, kernel front ends, queues, full drives, bad sectors, etcd and several managers, a paused machine or a PTP clock,
the preemption of a reservation, late writes with three copies or after a real restore of images, and the simulator.

## Changed checks

These were read, and not run against a mutation. No file of `model/` or `src/tools/history` was changed or deleted.

| Check | Change | As strict? |
|---|---|---|
| `Cluster.serve` of the harness | Passes `--forget-nbd-clients` after any `recover-metadata` | **No.** Every older test that uses it after a recovery now avoids the default. Tests with `Daemon` do not. |
| The pause with the targets in `test_target_clocks.py` | Was an expected failure. Its pause is 7 s instead of 6, with a reference clock by option. | It now has to pass, but with a wider margin for a clock of 1 s. It does not cover `auto`. |
| `test_nvme_logs.py`, `test_safe_defaults.py`, `test_paused_machine.py` | Pass `--reference-clock` | The assertions are equal, but they avoid the new refusal, which only an extended guest test covers. |
| Guest tests of encrypted drives | Pass `--allow-missing-hardware-id` | The assertions are equal, but they avoid the new refusal. |
| `test_format_skips_the_holes_of_a_large_file_in_memory` | Expects a refusal, and then forces the format | Yes |
| `PairingIsBoundedAndTargetsAreBalanced` | Same sizes and both bounds. It no longer crashes a target. | Yes: that part only required some copy, and a new test requires over 64. |
| `NewVolumesSpreadOverThePool` | Was an expected failure at 60 groups, and now passes at 37 | Stricter |
| `test_resend_keeps_the_sector_that_a_late_reader_has_seen`, `OnlyCopyOfTheWriteIsNotDeleted` | Were expected failures | Stricter |
| `test_restriction_outlasts_the_state_and_the_metadata` | Was an expected failure, and also checks the refusal of both names | Stricter |
| `test_drive_replacement_keeps_a_drive_that_was_added_since` | Also drops the reply of the erasure | Stricter |
| Feature levels, releases, state fixtures, `ScaleTest`, `TrustDecisionTest`, `RequestAdmissionTest` | Level 5, more cases, or new names | Yes |
| The simulator's list of rules | 14 new rules of layers are exempt from the search for a failing seed | Yes for the old rules. Unit tests disable each new one. |
| `consistency.md`: fences of a shared attachment | None for a held lock while a full link or a recent outage delays the node | **No.** The 5 s bound has two more exceptions. |
| `consistency.md`: exclusions | Adds buffered IO on a shared device, and five options that can lose data. Drops the pause of all machines. | The buffered IO is a new exclusion for an old behavior. The pause is stricter. |
| The known issue of a rebalance on full drives | Deleted | Its fix was not tried here. |
