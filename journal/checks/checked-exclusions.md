# Checked exclusions

A model that wrote none of these arguments reviewed them by reading the code at a3f750fd, the manual and the journal. It ran nothing, so each **bug** is a lead
until it is reproduced. "Fixed" means that the fix is recorded and names that test.

A case has no fix only if a faulty and a harmless history look the same to every process, and no error, wait or earlier record serves. Cost is no argument.
Two premises hold throughout: a power loss from which all replicas return needs no operator, and no safety rule uses a clock.

## Restores, clones and drives

| Case | Verdict | Argument, test or fix |
|---|---|---|
| Every copy of a write is damaged, at least one by a restore, and no witness survives | No fix exists | It equals a power loss before the write. Each record is restored too, and a wait would stop every site after a power loss. |
| The same, but a former replica has the write and returns late | Not reviewed | A fix is in progress. |
| One mirror is restored, and the other has a corrupt last commit in format 1 | No fix exists | A power loss tears an unacknowledged write in the same way, and the release that wrote the drive recorded no difference. Only the first start after that release is affected. |
| The same in format 2, with a damaged watermark | **Bug** | A power loss does not damage the watermark, but `detects_interrupted_commits()` treats that drive like format 1. Report it as able to detect them for R7, so that the block is torn. It must not count as having dropped an interrupted commit. |
| `single_unit_records` hides the last commit | Fixed | The option is retired. `EarlierCommitFormTest`, `test_small_commits_survive_a_site_reboot`. |
| `ordered_commits = false` drops a commit whose data write is lost | Fixed | `SmallCommit.LostDataWriteIsTorn` |
| A drive loses the completed write of its last record, and the mirror's copy and all witnesses are lost | No fix exists | That is a restore by one commit, as in the first row. A second record could be lost in the same way. |
| The metadata and all targets that it lists are restored, and later targets are absent | No fix exists | It equals a power loss before those targets were added, so nobody is known to wait for. |
| Machines return from images with their memory, and ids are issued again | **Bug** | The argument rejects only a skip in each term, and random ids for their cost. A new group starts with a branch only after a recovery or a skip, so two groups with one id can pass for one history when the newer targets return. Start every group with a branch whose id comes from the kernel's generator at that time. |
| Clones have the addresses and hardware ids of all partitioned originals | No fix exists | It equals a reboot of the originals. Stopping the originals needs a clock. |
| A queued write of a dead host reaches a moved file, or a device without persistent reservations | No fix exists | Only the device can refuse a submitted write, and no wait bounds it. It damages one copy. |
| The same on a device with persistent reservations | **Bug** | The argument itself says that they would serve. Register, and preempt and abort, when a target takes the lease. The lab has no such device. |
| A 1.1.0 target takes the drive of a rebooting target, and stalls before it is recorded | No fix exists | It equals the owner's own restart. That release records nothing else, and nobody is known to wait for. It damages one copy. |
| `drive release-lease` while the owner is paused | Operator's acceptance | A paused owner equals a dead one, and the command states which it is. |
| All targets with a block's copies are lost | Outside the promises | They cover the loss of one. Reads fail. |
| A damaged, half-written block is torn although its previous content exists | Not reviewed | A fix is in progress. |
| A merge of full replicas leaves one copy with health `ok` | Fixed | `FullMirrorsMergeTest.BothReportTheirMissingDataAndRestoreItOnceItFits` |
| A read returns a write that a full replacement stores without data, and the complete copy is lost | Not reviewed | A fix is in progress. |
| The keys of the drives with all copies are lost | Outside the promises | It is the loss of all those targets. |

## Front ends and the library

| Case | Verdict | Argument, test or fix |
|---|---|---|
| The client of an NBD server such as `qemu-nbd` resends a write | No fix exists | The daemon gets A, B, A, each after the previous reply, as from a client that writes them. An error would forbid that sequence. |
| That server forwards an old write to a new export | No fix exists | The write first reaches the daemon after the attach, and its client selects only the server's name. |
| A relay hides a close, and its client resends on a connection that was already open | No fix exists | It equals two clients that write A, B, A. The client has ignored the absent multi-connection flag, or got it from release 1.1.0. |
| A relay forwards an abandoned write late, and its client has not resent it | No fix exists | It equals a second client that writes now. |
| A relay forwards the original after its resend and a later write | **Bug** | The daemon has seen the same range and data on a newer relayed connection. With the two copies in the other order it returns an error. Keep the records of a relayed connection's resend window while an older relayed one is open, and apply them to that one. |
| A libnbd proxy listens late, or uses inherited pipes | Fixed | `test_write_of_a_program_that_listens_after_its_connect_may_be_resent`, `test_write_that_a_program_has_received_through_a_pipe_may_be_resent` |
| A libnbd proxy uses its own pipes, files or shared memory, or runs in `nbdsh` | **Bug** | The histories look the same, but an error serves, as it does for every other unknown program. It fails only a repeat of an overwritten write after an exit without `NBD_CMD_DISC`. Count each libnbd program but the recognized tools as a possible relay. |
| `--nbd-peers direct` beside a relay | Operator's acceptance | The option states that no peer is a relay. |
| A resend beside an open connection, from a deep queue, or behind nbdkit after a long pause | Fixed | `test_resend_beside_the_open_connection_of_its_original_fails_until_that_reply_is_read`, `test_resend_of_a_write_before_many_unread_replies_fails`, `ResendTest.ResendBehindNbdkitFailsAfterAnEqualWriteAndALongPause` |
| A resend behind a relay that holds over 16,384 replies, or over 512 if the client does not resend first | No fix exists | It equals a new write of a client that has every reply. NBD limits no queue, so each finite number of records leaves such a case. The two numbers are a choice. |
| Linux resends over 10 minutes after an equal write has matched its record | **Bug** | The expiry is Linux's default `ctrl_loss_tmo`, which a host can raise or disable, and which stops with a paused host. Let no record expire, as is now the rule for QEMU. |
| A remote NVMe host's close is delayed, and another host writes before the expiry | No fix exists | It equals a host that still waits, and a host can abandon a write just after any probe. A keep-alive timeout of 0 is that host's choice, and leaves only a fence or preemption. |
| Linux splits a direct write with 512-byte sectors | No fix exists | The parts equal separate sector writes. The default of 4,096 bytes prevents it. |
| A request of several blocks tears | Outside the promises | They cover single blocks. |
| An addition with `TWINBLOCK_IO_ALLOW_GAPS` follows its fence | Fixed | `AbandonedAdditionTest.AdditionHasNoEffectAfterItsFence`. A gap after a fault is what the flag accepts. |
| A preemption of an unregistered key succeeds | Outside the promises | It names no node, so it reports no fence. The NVMe specification was not consulted again. |
| `history record` overwrites an application's data | Fixed | `test_recorder_exclusion.py`. A manager or application of an earlier release excludes nothing. |

## Operator commands

| Case | Verdict | Argument, test or fix |
|---|---|---|
| A salvage marks intact blocks as lost after a fence, or beyond its limits | Not reviewed | A fix is in progress. |
| `--accept-unproven-blocks` skips an acknowledged write that it has | Fixed | `HalfWriteTest.AcceptanceSelectsAWriteWhoseResendWasAcknowledged` |
| It returns old data, zeros or a fenced write | Operator's acceptance | The write that would decide is on no remaining drive, and the default is a read error. |
| `--accept-total-loss`, `--assume-lost`, or the removal of a needed target | Operator's acceptance | Each states that a source will not return. The salvage keeps the versions that it reaches. |
| A long salvage report lists intact blocks | Fixed | `test_large_salvage_report.py` |
| `confirm-drives` or `confirm-metadata` with a false statement | Operator's acceptance | The default waits. |
| The same with a true one, after a drive has lost its last commit and its mirror is absent | Operator's acceptance | The command gives up the only other copy, and the remaining drive equals one after a power loss. A returned mirror is kept until a second command. |
| `--accept-unproven-groups` | Operator's acceptance | The default waits, and a node's later epoch needs `--accept-data-loss` too. |
| `--accept-torn-blocks` | Operator's acceptance | The default is a read error. It covers all volumes, whose blocks `volume verify` lists. |
| `--allow-missing-targets` loses a setting | Not reviewed | A fix is in progress. |
| A late HTTP retry runs again | Fixed | `test_http_deletion_with_a_key_requires_a_volume_id`, `LateRetryTest.DeletionUndoesNoUndeleteAfterManyRenames`. A retry of `/v1/recover-metadata` after a second loss still needs `Target-Set-Id`. |
| `--set-aside`, `--accept-mixed-volumes`, `delete-diverged-replicas` | Operator's acceptance | Both histories have acknowledged writes, and the default keeps both. |
| A forced format erases an unknown volume | Fixed | `test_unreadable_drive_is_not_formatted_while_the_metadata_may_lack_volumes` |

## Promises that release 1.2.0 weakened

| Change | Verdict | Argument, test or fix |
|---|---|---|
| No live upgrade from before 1.1.0, and a conversion at the first open | Outside the promises | The data of each release opens, and an older process is refused. |
| Resends behind an NBD server, delayed closes and split writes left the open bugs | No fix exists | See above. They and the restores break promises, so the README's known issues must list them, and do not. |
| A resend on a second relayed connection, and a late forward | **Bug** in part | See the three rows on relays above. |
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
| Six new known issues: a failure after 19.5 s, ublk handshake timeouts, two waits after damage, a refused recovery, and a relay's `EIO` after the upgrade | **Bug** | The first five have no argument, and are still open. The last is the safe reading of a possible resend. |
| Two commit options return old data | Fixed | See above. |
| A detach does not wait for the requests of queues | Fixed | `ClientQueueTest.DetachDuringAnOutageEndsTheWriteOfAQueue`. A busy close, the fence of an unpolled queue and the request count are outside the promises. |
| `--io-timeout` lets IO wait without a limit | Operator's acceptance | It is the purpose of the option. |
| Three new commands can lose acknowledged writes | Operator's acceptance | See above. |
| More store memory, a lower best IOPS total, and `cluster bootstrap` | Outside the promises | The missed speed goal stays a known issue. |
