# The known losses of release 1.1.0, and their tests

The README of 1.1.0 listed 27 ways to lose data or get a wrong answer. A tester who wrote none of the fixes followed each row's expected failure
through the Git history to today's test, and ran it. The rows keep that README's order. Older entries in `defects/` that call these cases
open describe 1.1.0. Each boundary is argued in [boundaries.md](../decisions/boundaries.md), and its test asserts its extent.

| Trigger | State | Tests |
|---|---|---|
| A reply is lost behind an unknown relay, or an NBD server | Fixed; the server is a boundary | `test_resend_behind_a_proxy_that_the_daemon_cannot_inspect_replaces_no_write`, `test_resend_through_a_relay_in_two_sessions_replaces_no_write`, `test_resend_behind_an_nbd_server_is_a_new_write_of_that_server` |
| A client forks and exits | Fixed | `test_resend_of_a_child_replaces_no_write_after_the_exit_of_its_parent`, `test_exit_of_a_child_confirms_no_write_of_an_nvme_host` |
| A remote NVMe host's close is delayed | Fixed for that host; otherwise a boundary | `test_delayed_nvme_write_does_not_follow_a_write_of_the_same_host`, `test_nvme_write_before_a_delayed_close_lands_only_until_its_controller_expires` |
| A new attach follows the idle end of a relay or NBD server | Fixed; the server is a boundary | `test_client_behind_an_unrecognized_proxy_reaches_no_later_writable_export`, `test_client_interrupted_before_the_upgrade_reaches_no_later_writable_export`, `test_write_behind_a_relay_of_the_previous_release_reaches_no_later_export`, `test_nbd_server_leaves_the_name_only_by_its_disconnect` |
| Linux splits a write with 512-byte sectors | Fixed by the default of 4,096 bytes; 512 is not promised | `test_direct_write_of_whole_blocks_tears_no_block_by_default`, `test_small_sectors_tear_only_the_blocks_that_linux_splits` |
| Every copy and witness is restored | Boundary | `test_restored_mirrors_without_witnesses`, `RestoredMirrorUndoesACorruptLastCommitWithoutAWatermark` |
| The metadata is restored with all its targets | Boundary | `test_restored_metadata_with_all_its_targets` |
| Clones have their originals' addresses and hardware ids | Boundary | `ClonesWithTheAddressesAndHardwareIdsOfAllSilentMirrorsGetAnEpoch` |
| A crash with over 128 unsettled writes | Fixed | `SalvageAfterAFenceKeepsOver128UnsettledWrites`, `SalvageKeepsAResendAfterARejoinWithOver128UnsettledWrites` |
| The mirror is lost just after a rejoin | Fixed | `LargeWriteReturnsAheadOfThePass`, `DiscardReturnsAheadOfThePass`, `BlockReturnsAheadOfThePassAfterASecondRestart`, `SalvageKeepsHiddenWritesAndDiscards` |
| A crash during a rejoin beside a corrupt copy | Fixed | `UnsettledBlockRepairsItsSourceAfterACrashDuringTheRejoin`, `BlockUnderAFencedWriteRepairsItsSourceAfterACheckpoint` |
| A node knows an epoch that no replica activated | Fixed | `ReplicaThatHasInstalledItAndALaterEpochServes` |
| A node knows the epoch of a destroyed lone mirror | Fixed | `FormerReplicaServesAlthoughANodeKnowsTheEpochOfItsLoneMirror` |
| A rejoin on a full file system, and a restart | Fixed | `AcknowledgedWriteKeepsTwoCopiesAcrossARestart` |
| A refused write's only copy becomes corrupt | Fixed | `AcknowledgedWriteSurvivesTheCorruptionOfARefusedOverwrite` |
| A recovery finds an install without its activation | Fixed | `SalvageTrustsTheCurrentReplica`, `InstallOnARunningNewMemberProvesTheEpochUnused` |
| A map page is unreadable on every drive for a while | Fixed; a page without a witness needs an acceptance | `test_page_restores_its_blocks_beside_an_attached_writer`, `test_one_mirror_restores_the_blocks_of_pages_with_different_ranges`, `test_salvage_keeps_the_blocks_of_a_page_whose_fault_has_ended`, `PageWithoutAWitnessRestoresNothing` |
| A last commit is misread, and each mirror crashes in its rejoin | Fixed | `TornBlockReturnsAfterACrashDuringEachRejoin` |
| A second forced recovery deletes the replicas that the first missed | Fixed | `RecoveryThatIsForcedForAnAbsentTargetKeepsTheReplicaOfAnother`, `RecoveryWithoutMetadataAndTargetListsKeepsTheReplicas` |
| Targets that a recovery by 1.0.0 missed return | Fixed; one lossless command ends the wait | `FormerReplicaOnAnUnlistedDriveDoesNotBlockTheOnlyCompleteCopy`, `MissedReplicasWithoutWitnessesNeedOneCommand` |
| Lost metadata beside blank targets confirms commands | Fixed | `test_revocation_fails_beside_blank_targets`, `test_stop_fails_without_the_list_of_issued_credentials` |
| One shard confirms a revocation for another | Fixed | `FailsIfOnlyAnotherShardHasReceivedIt` |
| Lost metadata without targets answers like a new cluster | Fixed | `test_lost_metadata_without_targets_is_not_reported_as_an_empty_cluster` |
| An HTTP retry crosses a metadata recovery | Fixed | `test_http_update_retried_across_a_metadata_recovery_keeps_a_later_setting` |
| A second path reaches the drive of a stalled owner | Fixed; a write that was already submitted is a boundary | `test_paused_target_keeps_its_drive_from_another_host`, `PausedOwnerStaysTheHolderDespiteAnUnreadableSlot`, `SubmittedWriteCanFollowATakeover` |
| A forced recovery loses settings, and leaves a diverged shard unused | The shard is fixed; the settings are the command's stated risk | `OtherDriveOfADivergedShardIsUsed`, `ForcedRecoveryNamesTheVolumeWhoseSettingItLoses` |
| Two forced recoveries issue one epoch number | Fixed: their histories differ | `RecoveriesFromTheSameDrivesAreUnrelatedEvenWithEqualEpochs` |

The unlisted loss behind a half-open relay is fixed too: `test_resend_of_qemu_behind_a_relay_replaces_no_write`.

## The finds of the prototypes

| Find | Tests |
|---|---|
| After `confirm-metadata` on a backup, a stale replica served although a node knew a later epoch. | `ConfirmationDoesNotOverrideTheEpochThatANodeKnows`, `ConfirmationDoesNotOverrideANodeThatReturnsInALaterTerm` |
| A volume's deletion erased it on diverged drives that returned. | `DeletionInOneHistoryKeepsTheVolumeOnDivergedDrives`, `RecoveryAppliesNoDeletionToTheOtherHistory` |
| An interrupted map repair continued on a drive that was rolled back. | `InterruptedMapRepairDoesNotContinueOnARolledBackDrive` |
| The advised salvage lost a rebooted mirror's blocks if its successor had a damaged map page. | `ConfirmationContinuesASalvageWhoseSuccessorCannotProveTheRebootedMirror`, which failed when the tester removed the fix |
