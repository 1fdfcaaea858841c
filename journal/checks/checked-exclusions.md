# Checked exclusions

Two models that wrote none of these arguments reviewed them by reading the code, the manual and the journal: one at a3f750fd, and one the open rows at 07592711.
They ran only the check of the nearly full pool. "Fixed" means that the fix is recorded and names that test. A **bug** is open, and belongs in the known issues.

A case has no fix only if a faulty and a harmless history look the same to every process, and no error, wait or earlier record serves. Cost is no argument.
An error does not serve if the harmless history has no fault at all, because it then breaks a promise itself.
Two premises hold throughout: a power loss from which all replicas return needs no operator, and no safety rule uses a clock.

## Restores, clones and drives

| Case | Verdict | Argument, test or fix |
|---|---|---|
| Every copy of a write is damaged, at least one by a restore, and no witness survives | No fix exists | It equals a power loss before the write. Each record is restored too, and a wait would stop every site after a power loss. |
| The same, but a former replica has the write and returns within 60 s | Fixed | `LateFormerReplicaTest.RestoredMembersTakeItsResentWrite` |
| It returns later, or after a fence or a restart of all replicas | No fix exists for the old data | It equals the loss of one target and then a power loss, from which all current replicas return. A wait for the former one has no end there. A record of the resend on the members is restored with them, and one at the manager would make IO need a manager (G7). |
| That late replica is then deleted | **Bug** | It has the only copy of an acknowledged write. To keep and report it is right in both histories. |
| One mirror is restored, and the other has a corrupt last commit in format 1 | No fix exists | A power loss tears an unacknowledged write in the same way, and the release that wrote the drive recorded no difference. Only the first start after that release is affected. |
| The same in format 2, with a damaged watermark | Fixed | `test_restored_mirror_does_not_undo_the_write` |
| `single_unit_records` hides the last commit | Fixed | The option is retired. `EarlierCommitFormTest`, `test_small_commits_survive_a_site_reboot`. |
| `ordered_commits = false` drops a commit whose data write is lost | Fixed | `SmallCommit.LostDataWriteIsTorn` |
| A drive loses the completed write of its last record, and the mirror's copy and all witnesses are lost | No fix exists | That is a restore by one commit, as in the first row. A second record could be lost in the same way. |
| The metadata and all targets that it lists are restored, and later targets are absent | No fix exists | It equals a power loss before those targets were added, so nobody is known to wait for. |
| Machines return from images with their memory, and a group id is issued again | Fixed | `MemoryRestoreTest.GroupsWithOneIdHaveDiverged` |
| The same for a volume id | **Bug** | A random identifier in each record would serve, as the [entry](../defects/restore-with-memory-reissued-a-group-id-unnoticed.md) says. |
| Clones have the addresses and hardware ids of all partitioned originals | No fix exists | It equals a reboot of the originals. Stopping the originals needs a clock. |
| A queued write of a dead host reaches a moved file, or a device without persistent reservations | No fix exists | Only the device can refuse a submitted write, and no wait bounds it. It damages one copy. |
| The same on a device with persistent reservations | **Bug** | A reservation would serve. The [entry](../defects/queued-write-reached-a-moved-device.md) gives only its costs, and no fix was tried. |
| A 1.1.0 target takes the drive of a rebooting target, and stalls before it is recorded | No fix exists | It equals the owner's own restart. That release records nothing else, and nobody is known to wait for. It damages one copy. |
| `drive release-lease` while the owner is paused | Operator's acceptance | A paused owner equals a dead one, and the command states which it is. |
| All targets with a block's copies are lost | Outside the promises | They cover the loss of one. Reads fail. |
| A corrupt, half-written block is torn after a restart of its holder | Fixed | `HalfWriteTest.ReturnedMirrorDisprovesACorruptWriteAfterARestartOfItsHolder` |
| The same if the holder has no witness | No fix exists | It equals an image of the holder from before a read returned the write. The holder's record is in that image, and one at the manager would make that read need a manager. The read fails, and an acceptance returns the previous content. |
| The same after over 64 ranges | Fixed for the adjacent blocks of one request, and otherwise a **bug** | A longer list serves, as the [entry](../defects/restart-tore-a-block-with-an-unread-corrupt-write.md) says. |
| A displaced former replica is deleted although it has an unreadable block | Fixed | `DisplacedReplicaTest`. A target of an earlier release reports only the number of such blocks. |
| `drive unlock` opens a copy, and neither device has a hardware id | No fix exists for a current copy | It equals the original after a reboot has renumbered it, which needs no operator. An outdated copy differs from that, so a counter beside the key would serve, and that part is a **bug**. |
| It refuses a disk that has got its first hardware id, or whose former name a hung disk has | No fix exists | The disk equals a copy with an id, or one beside its hung original. The refusal destroys nothing, and one command ends it. |
| The hosts of all copies lose power and one never returns, or a majority of the targets is absent | No fix exists | The others equal images from before the absent one took part in later writes. They wait, so no answer is wrong. |
| A merge of full replicas leaves one copy with health `ok` | Fixed | `FullMirrorsMergeTest.BothReportTheirMissingDataAndRestoreItOnceItFits` |
| A full drive refuses a write, and a read, power loss or salvage then loses the block | Fixed for a reserved write | `RefusedWriteTest.SalvageAfterAReadKeepsTheAcknowledgedContent`, `UnreservedWriteTest` |
| The same for a write without a reservation, whose holder cannot drop it | **Bug** | Once the write is sent, the [arguments](../defects/unreserved-write-stayed-on-its-holders.md) for a power loss and for a joining replacement hold: the write may have been acknowledged. But a window of only allocated space would prevent the case of a full file system, and a full holder has no argument. |
| Overwrites fail after a target has died in a nearly full pool | No fix exists | Two copies of the overwritten data [exceed the remaining drives](full-drives.md), and a refusal of the first writes would fail IO with no fault. It needs overcommit or a second loss. The rebuild does not widen it: in that test's pool, overwrites of 8 MiB succeeded after the rebuild had stopped for lack of space. |
| The same while that target only restarts | Fixed, and a **bug** in part | `FullReplacementTest`. The timeout ends any wait, but shared partial writes do not wait at all. |
| The keys of the drives with all copies are lost | Outside the promises | It is the loss of all those targets. |

## Front ends and the library

| Case | Verdict | Argument, test or fix |
|---|---|---|
| The client of an NBD server such as `qemu-nbd` resends a write | No fix exists | The daemon gets A, B, A, each after the previous reply, as from a client that writes them. An error would forbid that sequence. |
| That server forwards an old write to a new export | No fix exists | The write first reaches the daemon after the attach, and its client selects only the server's name. |
| A relay hides a close, and its client resends on a connection that was already open | No fix exists | It equals two clients that write A, B, A. The client has ignored the absent multi-connection flag, or got it from release 1.1.0. |
| A relay forwards an abandoned write late, and its client has not resent it | No fix exists | It equals a second client that writes now. |
| A relay forwards the original after its resend and a later write, and then the close | Fixed | `test_original_that_a_relay_forwards_just_before_its_close_replaces_no_later_write` |
| The same, but the close takes over 1 s or never comes | No fix exists | It equals two clients that write A, B and A with no fault, of which the last waits for its reply. Each finite wait leaves such a case. The second, and the 512 writes that are compared, are a choice. |
| A libnbd proxy listens late, or uses inherited pipes | Fixed | `test_write_of_a_program_that_listens_after_its_connect_may_be_resent`, `test_write_that_a_program_has_received_through_a_pipe_may_be_resent` |
| Another libnbd proxy ends with a reply unread | Fixed | `test_write_of_a_program_that_is_killed_before_it_reads_the_reply_may_be_resent` |
| It has read the reply | No fix exists | It equals a plain run of `nbdsh`, which has no fault, and such a proxy is an NBD client as `qemu-nbd` is. Here the daemon risks old data, whereas for a program without libnbd it risks the error. |
| `--nbd-peers direct` beside a relay | Operator's acceptance | The option states that no peer is a relay. |
| A resend beside an open connection, from a deep queue, or behind nbdkit after a long pause | Fixed | `test_resend_beside_the_open_connection_of_its_original_fails_until_that_reply_is_read`, `test_resend_of_a_write_before_many_unread_replies_fails`, `ResendTest.ResendBehindNbdkitFailsAfterAnEqualWriteAndALongPause` |
| A resend behind a relay that holds over 16,384 replies, or over 512 if the client does not resend first | No fix exists | It equals a new write of a client that has every reply. NBD limits no queue, so each finite number of records leaves such a case. The two numbers are a choice. |
| Linux resends over 10 minutes after an equal write has matched its record | Fixed | `ResendTest.MatchedRecordWaitsForALinuxHostBesideAnotherThatHasLongBeenConnected` |
| A remote NVMe host's close is delayed, and another host writes before the expiry | No fix exists | It equals a host that still waits, and a host can abandon a write just after any probe. A keep-alive timeout of 0 is that host's choice, and leaves only a fence or preemption. |
| The daemon's machine is paused beyond a host's keep-alive timeout, and so are all other machines of the cluster | No fix exists | No process sees time pass, so it equals a delayed close. |
| The same while a manager, another target or the later writer runs | **Bug** | That clock shows the pause. The [entry](../defects/new-clock-of-a-target-hid-or-faked-a-pause.md) rejects it for a protocol change, and for not covering the row above. |
| A daemon loses its state after the metadata was lost | **Bug** | A record on the targets would serve, as the [entry](../defects/second-daemon-of-a-name-had-no-record.md) says. |
| A new write gets `EIO` as a supposed resend: behind nbdkit, after a possible relay has ended or while it is idle, or after a lost connection with the reply in flight | No fix exists | The [resend has the same bytes](../defects/valid-repeats-fail-as-resends.md), and no further message has to come. To apply it shows A, B, A, and to skip it loses a new write. Either answer breaks a promise in one history, and the error is the safe one. |
| The same after a crash of only the daemon, whose local client had read the reply | **Bug** | A second process that holds the socket sees that read. The [decision](../decisions/resend-evidence.md) gives a cost, and an argument for the kill of both. |
| A new write gets a reservation conflict after a connection ended within a command's header | No fix exists | No byte identifies that command, and its client may resend at any time. For complete commands that were unread, parsing them serves, so that part is a **bug**. |
| Linux splits a direct write with 512-byte sectors | No fix exists | The parts equal separate sector writes. The default of 4,096 bytes prevents it. |
| A request of several blocks tears | Outside the promises | They cover single blocks. |
| An addition with `TWINBLOCK_IO_ALLOW_GAPS` follows its fence | Fixed | `AbandonedAdditionTest.AdditionHasNoEffectAfterItsFence`. A gap after a fault is what the flag accepts. |
| A preemption of an unregistered key succeeds | Outside the promises | It names no node, so it reports no fence. The NVMe specification was not consulted again. |
| `history record` overwrites an application's data | Fixed | `test_recorder_exclusion.py`. A manager or application of an earlier release excludes nothing. |

## Operator commands

| Case | Verdict | Argument, test or fix |
|---|---|---|
| A salvage marks the intact content below a fenced write as lost | Fixed | `HalfWriteTest.SalvageKeepsTheContentBelowAFencedWrite` |
| The same for a discard, or beyond the limits of that proof | **Bug** | The [entry](../defects/salvage-lost-the-content-below-a-fenced-write.md) names a record that would serve for each case, except where the acknowledged data itself is gone. An acceptance returns the content. |
| A salvage loses blocks after a replacement has rejoined over 16 times | Fixed, and a **bug** beyond 64 alternations | `ReceivedIntervalsTest`. A longer list of intervals serves. An acceptance returns the content. |
| `--accept-unproven-blocks` skips an acknowledged write that it has | Fixed | `HalfWriteTest.AcceptanceSelectsAWriteWhoseResendWasAcknowledged` |
| It returns old data, zeros or a fenced write | Operator's acceptance | The write that would decide is on no remaining drive, and the default is a read error. |
| `--accept-total-loss`, `--assume-lost`, or the removal of a needed target | Operator's acceptance | Each states that a source will not return. The salvage keeps the versions that it reaches. |
| A long salvage report lists intact blocks | Fixed | `test_large_salvage_report.py` |
| `confirm-drives` or `confirm-metadata` with a false statement | Operator's acceptance | The default waits. |
| The same with a true one, after a drive has lost its last commit and its mirror is absent | Operator's acceptance | The command gives up the only other copy, and the remaining drive equals one after a power loss. A returned mirror is kept until a second command. |
| `--accept-unproven-groups` | Operator's acceptance | The default waits, and a node's later epoch needs `--accept-data-loss` too. |
| `--accept-torn-blocks` | Operator's acceptance | The default is a read error. It covers all volumes, whose blocks `volume verify` lists. |
| `--allow-missing-targets` loses a setting that a group has missed | Fixed | `MissedChangeTest` |
| It loses one that no reporting target has stored | Operator's acceptance | The default waits, and the reply names the volume. |
| A second recovery undoes a setting that an earlier release has restored | Fixed, and a **bug** in part | `EarlierLeaderTest`. The [entry](../defects/recovery-undid-a-setting-that-an-earlier-leader-had-restored.md) names the record that would serve for a third recovery after all replicas have moved. |
| A complete recovery after a forced one asks for `--set-aside`, although only one history has served | No fix exists if the missed replica has a write of the skipped epoch | The [other member equals an image](shipped-settings-and-strict-checks.md#two-histories-after-a-forced-recovery) from before it acknowledged that write. Without such a write the wait is needless, so that part is a **bug**. |
| A late HTTP retry runs again | Fixed | `test_http_deletion_with_a_key_requires_a_volume_id`, `LateRetryTest.DeletionUndoesNoUndeleteAfterManyRenames`. A retry of `/v1/recover-metadata` after a second loss still needs `Target-Set-Id`. |
| `--set-aside`, `--accept-mixed-volumes`, `delete-diverged-replicas` | Operator's acceptance | Both histories have acknowledged writes, and the default keeps both. |
| A forced format erases an unknown volume | Fixed | `test_unreadable_drive_is_not_formatted_while_the_metadata_may_lack_volumes` |

## Promises that release 1.2.0 weakened

| Change | Verdict | Argument, test or fix |
|---|---|---|
| No live upgrade from before 1.1.0, and a conversion at the first open | Outside the promises | The data of each release opens, and an older process is refused. |
| Resends behind an NBD server, delayed closes and split writes left the open bugs | No fix exists | See above. They and the restores break promises, so the README's known issues list them. |
| A resend on a second relayed connection, and a late forward | No fix exists for the rest | See the rows on relays above. |
| An unknown program is a possible relay, and can get `EIO` or a new name | No fix exists | Its repeat equals the resend of a relay's client, and the error is the safe reading. |
| An addend follows its fence | Fixed | See above. |
| Only half of an overloaded drive's bytes are divided by volume | Outside the promises | It concerns only speed. |
| One lost write of the last commit gives old data after a confirmation | Operator's acceptance | See above. |
| A group waits while one of its volumes is unknown | Outside the promises | No answer is wrong. No argument shows that its other volumes must wait, so it stays a known issue. A node's later epoch proves a loss, so that wait is required. |
| A salvage waits for space, or for the upgrade of a source | No fix exists | To proceed would destroy versions that may be the only intact ones. |
| An overwrite fails after 2 s with full version lists | Outside the promises | It is an error, and keeps the acknowledged version. The deadlock among full mirrors is fixed: `VersionListTest.OverwriteThatWaitsForASettleDoesNotBlockItsRepair`. |
| Diverged replicas and preserved versions keep their space | Outside the promises | They may be the only intact copies. |
| A move within a target degrades its group | Fixed | `LocalMoveTest.LossOfTheMirrorNeedsNoOperator`. With two targets the loss takes half of them, and the group waits with its data intact. |
| A fence, stop or revocation acts but fails beside diverged replicas | Outside the promises | A success would claim a fence that those replicas do not enforce. |
| A drive's lease never expires | No fix exists | A paused owner equals a dead one, so an expiry would make safety depend on a clock. |
| A paused holder loses its lock, and its request can fail | Outside the promises | A failed write may have either outcome. One needless error is fixed: `LockRevocationTest.SupersededWriteOfARevokedHolderSucceeds`. |
| A provisioner can lift a protection | Outside the promises | An administrator issues that role, which cannot delete. |
| New volumes have 4,096-byte sectors | Outside the promises | It keeps blocks atomic. |
| Six new known issues: a failure after 19.5 s, ublk handshake timeouts, two waits after damage, a refused recovery, and a relay's `EIO` after the upgrade | **Bug** | The first five have no argument. The refused recovery is fixed, the failure after 19.5 s was [not reproduced](../defects/write-failed-after-two-timeouts-across-a-restart.md), and the waits are known issues. The last is the safe reading of a possible resend. |
| Two commit options return old data | Fixed | See above. |
| A detach does not wait for the requests of queues | Fixed | `ClientQueueTest.DetachDuringAnOutageEndsTheWriteOfAQueue`. A busy close, the fence of an unpolled queue and the request count are outside the promises. |
| `--io-timeout` lets IO wait without a limit | Operator's acceptance | It is the purpose of the option. |
| Three new commands can lose acknowledged writes | Operator's acceptance | See above. |
| More store memory, a lower best IOPS total, and `cluster bootstrap` | Outside the promises | The missed speed goal stays a known issue. |
