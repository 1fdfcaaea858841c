# Review of changed fault tests

A model that wrote none of these changes read each changed or deleted assertion, limit, workload and oracle in `tests/` from 1102b08e to 07592711, except those of
[the earlier review](review-of-strict-checks.md). It ran none of these tests, no simulator seed and no mutation, so "fails without the fix" is their authors' statement.

## Weaker, and still open

| Check | Gap | What to assert |
|---|---|---|
| The fault point `target_keeps_refused_writes` | It disables the drop of refused writes in half of all seeds, also in those with the default settings. It excuses nothing, but halves their coverage. | The drop in each seed with all defaults. |

## Weaker or not strict enough, and since corrected

The reviewer read each correction.

| Check | Gap | Correction |
|---|---|---|
| `test_steady_sector_writes.py` | 74ba8605 deleted it 11 minutes after f89391f3 had added it, and gives no reason. | It is restored. |
| The simulator's excuse for a diverged replica (80d5378d) | It takes a branch without a parent for a reused group id. Since 46724757 every group has one, so a forced recovery again excuses every group. | It compares the ids of the first branches. |
| Its excuse for a failed resend (ffb1bf75) | An attachment that replaced metadata has forgotten counts as a reader for the rest of the run. That is still stricter than at 1102b08e. | It ends with its reported fence. |
| `RestoredMembersTakeItsResentWrite`, `SalvageKeepsTheContentBelowAFencedWrite`, `ReturnedMirrorDisprovesACorruptWriteAfterARestartOfItsHolder` | These former expected failures exclude only their old symptom. The first passes on a read error, and the others on wrong data. | The block's content. |
| `DeletionUndoesNoUndeleteAfterManyRenames`, `test_io_after_a_crash_without_a_manager_ends_within_its_timeout` | Likewise: any error, or any reply, passes. | The volume exists; the reply is `EIO`. |
| `test_io_of_devices_times_out_after_a_crash_until_a_manager_returns` | It has no bound on the time of the error. | Both bounds. |
| `CopyFromAMirrorWaitsForSpaceAndFreesNoKeptBlock` | In its successors the copy always fits, so no test has a full file system refuse one. | The former test, with the reserve used up. |
| `RecordsBeyondAZeroedHeaderNeverReturn` | For format 4 it ends at the new refusal, so its property is untested there. | The rest, on an image that still opens. |
| `KnownIssueOfSlowWrites` | Any error counts. | `kTimeout` |
| The simulated operator's `--accept-mixed-volumes` (f13f68c9) | It passed that flag on any request. | Each named volume must have several groups, of which one is set aside. |
| `KnownIssueOfFullHolders` | It expects an internal request, and its read succeeds. | The read that fails with "no space". |
| The simulator's creation of a volume (2eee1c6a) | It repeated a failed creation after any exclusion of a target, which hid a race of the product. | The retry is gone, and the race is fixed (`EndedExclusionTest`). |
| The simulated operator's `--set-aside` (f13f68c9) | That refusal had been a violation, and was accepted also without a write in the second history. | It needs a version of the skipped epoch, for which [no fix exists](checked-exclusions.md#operator-commands). `KnownIssueOfUnusedEpochs` shows the other case. |

## As strict

| Change | Finding |
|---|---|
| The rest of 80d5378d | The excuse of a corrupted block has one interval for each fault of that block, a statement marks only the groups whose wait it ends, and the check of L9 needs its lock. |
| `WriteTornAfterJoinTest` (ccf63223) | It has the former assertions for 100 seeds instead of one, and a second test for the other order. |
| The other changes of 74ba8605, and 5b13f688 | Each only adds an assertion outside the expected failure. |
| `test_devices_survive_a_crash_during_a_manager_outage` with `--io-timeout=never` | The former test required IO to outlast its timeout, against G5. Its assertions and outage are unchanged, and a second test has the default. |
| The lintian override for `postinst` | `deb-systemd-invoke` starts no static unit. The script starts only that unit, and only beside a running daemon. The override also hides any later call in that script. |
| `test_restored_members_without_the_former_replica_that_has_the_write`, `test_content_before_a_fenced_half_write_needs_no_acceptance` | They required old data and a lost block, and now require the acknowledged content. |
| `MapRepairNeedsTheProofOfAnInterval` | The same two waits, and the first now precedes the repair. |
| The set-ups of `RollbackKeepsAWriteThatTheTornOneSuperseded`, `HigherTornVersionProvesNothingAboutALowerOne` and `FullFileSystemRejoinTest` | The added writes restore their preconditions: a torn last commit, and a refused overwrite. |
| `test_full_drive_reads.py` | A current node no longer causes the fault, so each test also runs with a node of 1.1.0. Half of the simulator's seeds have such nodes too. |
| `test_large_reads_just_after_a_backlog_share_one_timeout`, `test_writes_on_nearly_full_drives_succeed_or_get_no_space` | Both moved to simulated time with their limits. The first is now strict, and the second also needs both results. Neither runs on real processes any more. |
| `test_completed_write_can_be_repeated_after_an_upgrade_and_a_crash` | Its imitation of `nbd-client -nonetlink` now keeps the socket open, as that program's source does. |
| `test_write_of_an_exited_program_with_piped_input_can_be_repeated`, `test_unread_write_can_be_repeated_only_after_the_exit_of_a_known_client` | A success became `EIO` for a libnbd program with both pipes, or with an unread reply. That is the recorded cost of two fixes, and both results are asserted. |
| The HTTP tests with `Command-Sequence` | The header is a new requirement with its own test. |
| The expected failures of slow etcd, an `nbd-device` resize, an NVMe disconnect, a partition scan, a full XFS and an upgrade on a full drive | They were not strict, and now are. Each forces its trigger, and no limit is wider. |
| `test_paused_target_stops_writing_after_a_confirmed_move` | It first waits for the writes of the other target. The comparison is unchanged. |
| `HiddenPauseMeterTest` | It asserted a guess, and now the exact pause for three jumps of the clock. |
| An attachment excuses a failed resend until its fence is complete (2eee1c6a) | That is longer than before, and right: it can read until then. |
| The simulated operator accepts a group after an unused epoch, and repeats a deletion after a salvage (f13f68c9) | The first gives up fewer blocks, which the history check then covers. The second must succeed without the flag. |
| `TlsRecordCipherTest`, `TlsRecordTest` | The same records are refused, with another code. |
| `test_recovery_without_a_formatted_drive_does_not_advise_to_start_its_running_target`, `lose_pages_with_different_ranges`, two cases of `VolumeIdentityTest`, and `KnownIssueOfFencedWrites` | A fix removed the state that each needs, so the set-up reaches it another way. The assertions stay, and new tests have the former set-ups. |
| `InterruptedDropTest` | It has the former assertions for twelve fault times instead of one, on a shared volume. |
| Other former expected failures | Their assertions are unchanged, outside the expectation. |

## Changed after this review

| Test | Race | Change |
|---|---|---|
| `test_other_pages_are_readable_if_the_restored_blocks_do_not_fit` | Under load, the filler moved to the empty target before the repair in 18 of 76 runs, so the expected failure passed. | Copies are limited to 1 MiB/s. It failed as expected in 40 of 40 runs. |
| The set-up of `test_omitted_data.py` | The repairs took the freed space before the writer in 24 of 120 runs under load, so no data stayed omitted. | It verifies the copies, erases the cluster and starts again, up to 8 times. 48 of 48 runs passed. |

`test_holder_of_omitted_data_keeps_it_available_after_a_restart` failed once at a69252ad, under load: its rebuild stayed at 38% for 30 s beside two empty targets. That is not traced.
About 160 runs at 75362f8a did not repeat it.
