# Review of the checks that changed for 1.2.0

A model that wrote none of the changes read every edit and deletion in `tests`, `model` and `src/tools/history` from release 1.1.0 to commit
b3afff33. It asked whether each check is as strict as before, follows from an intended change, or is weaker. It ran only the tests that it
changed and most of the manager's. It did not review new test files. For the commits that only rename and move, it compared the counts of
assertions, numbers and operators.

## Weaker, and restored

| Check | What had been lost |
|---|---|
| The simulated operator | It deleted diverged replicas whenever the status asked, so a false divergence passed. It now needs replaced metadata or an earlier operator's statement. |
| The simulator's final bursts | They got up to 10 s more, even if no client had stopped. |
| `UnactivatedEpochTest`, `LeadershipTest` | Five tests of a node's later epoch were deleted. That epoch still counts against a rebooted replica. Two tests now check that an earlier install does not explain it, and that a salvage then proves no block. |
| `OperatorDecisionTest` | The refusal of an attach after the other history has left and the manager has restarted; the leader's report of diverged drives |
| `RecoveredAutomaticSalvageTest` | That the mirror joins as a complete source |
| `FirstVoteTest` | The only test of `has_pending_voters` |
| `UnlistedMarginTest` | The limits of an earlier release's epoch gap, now checked on `descends_from` |
| `test_resent_option_is_not_ignored_by_an_old_leader` | It was deleted with release 1.0.0, but 1.1.0 ignores an option too. |
| `test_full_target_rejoins_after_an_upgrade` | It stopped the whole cluster also for 1.1.0, from which the upgrade is live. |

The restored unit and cluster tests pass without a change to the product.

## Accepted, although they admit more

| Change | Reason |
|---|---|
| An automatic salvage may wait for a block that no source proves. | Ambiguous evidence requires a wait. It is not excused after a handover to intact drives with space. |
| M2 may wait without a power loss. | Half of the voters must have lost a drive. Only the case of an accepted clone is new. |
| A promoted replica counts as damaged in its first epoch. | All of its sources must be damaged and still be members. |
| A partial write may fail on a block that was corrupted together with the log. | The oracle compares that block's bytes on every `in_sync` replica. |
| G7 matches a whole sector prefix, not six bytes. | Every written sector still matches. |
| A node's own earlier attachment explains a failed repeat. | A completed attach already did. |
| Three new rule switches are exempt from `--check-rules`. | No earlier switch became exempt. They have unit tests, and the model checks `e5_lower_write`. |
| The independent check alternates between both sector sizes. | NVMe clients write parts of blocks only on every second volume. The library and NBD still do on all. |
| `NvmeTest.KeepAliveExpiryClosesAllQueues` waits 10 s, not 7 s. | The deadline is now the keep-alive timeout plus 4 s. |
| `BusyConnectionDoesNotStarveAnother` has a larger drive, and a copy to a full file system may wait. | A drive now keeps unsettled versions and the blocks of lost pages. The wait is a known issue. |
| No test makes each sector of a format 1 checkpoint unreadable. | That format has no writer. The same test now requires a converted drive to open in every case. |

## Intended changes

These invert or delete assertions: `cluster bootstrap`, 4,096-byte sectors, conversion at open, no live upgrade from before 1.1.0, unknown NBD
programs as possible relays, `--set-aside` and `--accept-total-loss`, a node's epoch as evidence only against a rebooted replica, and the
[boundaries](../decisions/boundaries.md). Beside a drive that another recovery's leader has used, the manager now refuses to lead; 1.1.0 refused
only attaches of that volume.

Three tests assert a case as not promised although that page does not check it:

- `MissedReplicasWithoutWitnessesNeedOneCommand` is a wait that one lossless command ends.
- `test_restored_members_without_the_former_replica_that_has_the_write` follows a false `confirm-metadata`. It no longer brings that replica back.
- `test_old_write_reaches_a_later_export_only_if_the_previous_release_missed_its_relay` asserts old data. That is a known issue and no boundary:
  a new export name after each upgrade would prevent it, as it does after a crash.
