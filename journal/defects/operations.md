# Defects: commands, the API and configuration

## `advertised_host` accepted a port

**Symptom.** A tester, which is a model, suspected it, and a test on real processes confirmed it.
`target run --check` accepted `advertised_host = "store-1:7100"`. The target then advertised `store-1:7100:PORT`, which no client can dial.

**Cause.** The key had no validation.

**Fix.** A value of the form `HOST:PORT` is refused. An IPv6 address is still accepted with or without brackets.

**Cost.** None.

**Test.** `test_configuration_check_refuses_an_advertised_host_with_a_port`.

A second tester found that an [IPv6 address without brackets](operations.md#an-ipv6-advertised_host-without-brackets-broke---exec) broke `--exec`.

## An IPv6 `advertised_host` without brackets broke `--exec`

**Symptom.** A tester, which is a model, found this on real processes.
With `advertised_host = "::1"`, IO worked, but `target stop --exec` failed with "the address of target-1 is unknown".

**Cause.** The target appended its port and advertised `::1:7100`, which `parse_address` refuses.

**Fix.** Reading the configuration adds the brackets.

**Cost.** None. A target of an earlier release still needs the brackets in its file.

**Test.** `test_exec_command_gets_an_advertised_ipv6_address_without_brackets`.

## The API ignored a name in the body

**Symptom.** A tester, which is a model, suspected it, and a test on real processes confirmed it.
`PATCH /v1/volumes/data` with `"name": "other"` succeeded and renamed nothing.

**Cause.** The path silently replaced the field. So it did for `volume_name`, `target_name` and `action`.

**Fix.** A value that differs from the path gets status 400. An equal one is accepted.

**Cost.** None for a client that follows the OpenAPI document, which lacks these fields.

**Tests.** `test_api_refuses_a_body_that_contradicts_the_path`, and `TheBodyCannotOverrideThePath`, which had expected the silent replacement.

## One request of a revoked peer blocked the API

A tester, a model, sent 20,000 numbers in 100,000 nested arrays with a revoked node's certificate. The API, including `/leader`, then
answered nobody for over a minute.

**Cause.** The HTTP server's only thread parsed the body before any permission was checked. The JSON parser of protobuf has no depth
limit for arrays.

**Fix.** The operation is derived from the method and path, and the manager checks revocation, role and leadership for it. Only then is
the body parsed, on a worker thread, and only if it has at most 16 levels. The complete request is authorized again.

**Cost.** The audit entry of a refused API request lacks the arguments of its body. A request with a body starts one thread.

**Test.** `test_api_authorizes_before_parsing_and_limits_the_nesting`.

## An approved restart ended the daemon

**Found by** a tester (a model), after a change of the host name or the removal of the socket's directory.

**Cause.** The check covered neither the node name nor the listeners.

**Fix.** It compares the name, checks the socket's path, and binds the hosts of `--nvme-tcp` and `--metrics`, which had the same gap.

**Test.** `test_restart_is_refused_if_the_next_process_would_exit`. **Cost.** None.

## A fence took effect without an audit entry

A tester, a model, restarted the manager with SIGTERM while a fence waited for paused targets. The node was fenced, and no log had the command.

**Cause.** The entry was written with the reply, and the end of a term drops all pending replies.

**Fix.** The manager lists its pending changes and preempting attaches. At the end of a term, and before an exit, it writes each with the
result `not leader` and a message that it may have taken effect. An exiting manager starts no further change.

**Cost.** A command that the next leader completes has two entries. A crash still loses the entries of pending changes.

**Test.** `test_change_without_a_reply_is_audited_when_its_term_ends`.

## A blocked output pipe stopped all IO at a planned restart

**Found by** a tester (a model), with `serve VOLUME` piped into a blocked logger.

**Cause.** The event loop's thread printed the endpoints.

**Fix.** Another thread writes them, without stdio, whose flush would block the exit.

**Test.** `test_restart_with_a_full_output_pipe_stops_no_io`. **Cost.** None.

## `cluster stop` succeeded while targets served IO

**Found by** a tester, which is a model: after a firewall had reset the manager's connections to both mirrors, and with targets of release 1.0.0.

**Cause.** A closed connection counted as the exit of the process, and a target that cannot seal counted as stopped.

**Fix.** Only a seal, a failed drive or a restart shows that a replica has stopped serving.

**Tests.** `test_cluster_stop_takes_no_closed_connection_for_an_exit` and `test_cluster_stop_fails_beside_targets_that_cannot_seal`.

**Cost.** The command also exits with 1 if all targets of a group have crashed. It still seals the other drives.

## `cluster stop` succeeded although most targets were cut off and unsealed

**Found by** a tester, which is a model, on real processes. Three of five targets were cut off for the second time within seconds.

**Cause.** Only silent targets counted as absent. The first cut had stretched the silence timeout to 6 s, and the command waits 5 s for seals.

**Fix.** A target also counts if one of its drives has not answered the request for a seal. The error no longer has an empty list of targets
if only those that the metadata lacks may serve.

**Test.** `UnconfirmedCommandTest.StopFailsIfMostTargetsSendHeartbeatsButNoSeal`.

**Cost.** None.

## Targets that returned from a partition undid a cluster stop

**Found by** a tester, which is a model, on real processes. The stop sealed one replica of each group and succeeded. The other targets then
returned, the groups failed over, and writes succeeded.

**Cause.** The stop was a flag of each connected session.

**Fix.** The metadata stores the incarnation of each drive at the stop. A shard that registers with it is sealed. That misses a target
that has restarted behind the partition, so the stop also fails while most targets are unsealed.

**Test.** `PreparedStopTest.ClusterStopSealsTheTargetsThatReturnFromAPartition`.

**Cost.** One record per drive for each stop. A stop that has failed seals the returning targets too.

## `cluster stop` succeeded although IO continued

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The manager was cut from the targets. The command printed "0 of 4 drives are sealed" and "the targets serve
  no IO", and exited with 0.
- **Cause:** It returned success after its timeout, whatever was sealed.
- **Fix:** It fails if a group has no replica that is sealed or known to have stopped, and names the unsealed targets.
- **Test:** `tests/cluster/test_planned_stop.py::test_cluster_stop_fails_while_a_group_may_serve_io`.
- **Cost:** None.

## Concurrent `drive add` commands lost entries

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** Six commands all succeeded, and one drive was listed.
- **Cause:** Each read `drives`, formatted, and wrote the old list plus its drive. `drive replace` and `drive remove` did
  the same.
- **Fix:** `edit_drive_list` reads and writes the list under a lock on the directory of the configuration.
- **Test:** `tests/cluster/test_needed_drives.py::test_concurrent_additions_list_every_drive`.
- **Cost:** Concurrent additions to one target format in turn.

## Concurrent relative resizes lost growth

A tester, a model, ran 20 commands `volume resize --size +1M` in pairs. All succeeded, and the volume grew by 16 to 18 MiB. With unequal
amounts, a command could also fail with "cannot shrink".

**Cause.** The command computed the new size from an earlier query, and the manager accepts an unchanged size.

**Fix.** The request carries the optional `expected_size_bytes`, which the manager checks again just before it changes the size. After a
mismatch the command starts over. Sending only the growth was rejected, because an older manager would ignore it and report success.

**Cost.** One optional field. An older manager ignores it, and behaves as before.

**Test.** `test_concurrent_relative_resizes_all_add_up`.

## A rolling restart blamed a manager for an expired credential

**Symptom.** A tester, which is a model, found this on real processes.
The credential expired during `cluster restart`. After its whole timeout, the command reported that a running manager "did not return".

**Cause.** `probe_managers` opens new connections, which the managers refuse. Only [status requests](operations.md#a-wait-outlived-its-credential) checked the expiry.

**Fix.** The command checks the expiry whenever a manager does not answer a probe, and ends with that error.

**Cost.** None.

**Test.** `test_restart_reports_a_credential_that_has_expired_since_its_start`.

## A wait outlived its credential

**Symptom.** A tester, which is a model, found this on real processes.
The credential expired during `cluster wait`, and the manager restarted. The command kept printing that no leading manager is reachable.

**Cause.** Only `AdminSession::open` checks the expiry, and `wait_for_status` retries without a limit.

**Fix.** Each failed status request checks the expiry too, and the wait ends with that error. An open connection still outlives the credential.

**Cost.** None.

**Test.** `test_wait_reports_a_credential_that_has_expired_since_its_start`.

A second tester found the same mistake in [`cluster restart`](operations.md#a-rolling-restart-blamed-a-manager-for-an-expired-credential).

## Wrong figures in the dashboard

A tester, a model, found these in Chromium. `test_peak_search_pages_and_header_stay_correct` covers each.

| Symptom | Cause | Fix |
|---|---|---|
| The 2-minute peak lost a recent stall, or kept an old one | It covered 120 polls, and each navigation polls | Samples have a time |
| The header kept its problem count without a manager, and advised a command that then failed | Only the health was reset | The header is cleared, and the advice begins with `cluster status` |
| The title said "ok" during a critical problem | It showed only the redundancy | It begins with the problems |
| `москва` did not find `Москва` | `strcasestr` | A pattern beyond ASCII is compared in upper case, in the locale `C.UTF-8` |
| "No matches" on the last page after a deletion | The offset was beyond the list | The last page that exists is shown |
| "2 attachments on 0 nodes" | The second count is of connected nodes | It says so, also in `cluster status` |

**Cost.** A search beyond ASCII converts each name.

## The answer to the deletion prompt deleted a newer volume

**Found by** a tester, which is a model. While `volume delete` waited for its answer, the volume was deleted and its name reused.

**Cause.** The request named the volume only by name.

**Fix.** The command reads the volume's id before it asks. `credential revoke`, the only other prompt, already selected its serials first.

**Test.** `test_answer_on_a_terminal_deletes_no_later_volume_of_that_name`.

**Cost.** One query.

## Restored metadata and a rolled-back replica undid a value that was read

### Symptom

The simulator found it, and a tester, which is a model, repeated it on real processes. A replica served alone and returned an
unacknowledged write. Its drive and the metadata were restored, and the outdated mirror served.

### Cause

A node reported the later epoch, but the registration of all replicas ended that dispute, although one of them was known to be
rolled back. Without such a node, the rolled-back target counted as proof that the metadata was current. With two voters, that epoch
had needed no other vote. A rolled-back majority of more voters could hide acknowledged writes in the same way.

### Fix

A rolled-back replica ends no dispute. The group waits for its current image or a salvage.

A new leader also waits if the rebooted targets that it finds rolled back could have cast all votes for a change (M2). It commits nothing
until then, so a restart does not end the wait. A metadata recovery uses the backup's commit sequences to find the same rollback.

### Rejected

A stored flag on each affected group. It would miss a lost detach or volume change.

### Test

`RolledBackReplicaDoesNotDisproveTheEpochThatANodeKnows`, `OutdatedMirrorWaitsAlthoughNoNodeKnowsTheLostEpoch`,
`FormerReplicaWaitsIfAMajorityIsRolledBackWithTheMetadata` and `RecoveryKeepsARollbackThatOnlyTheBackupShows`.

### Cost

That salvage proves no block. With two targets, a drive that is restored while its host and the managers are down needs
`cluster confirm-metadata`.

### Not covered

An image that is no older than the backup shows no rollback; see [indistinguishable-restores.md](../decisions/indistinguishable-restores.md).

## A drain by path reported success after the path had changed

**Symptom.** A tester, which is a model, restarted a target with another path to a draining drive. `drive drain` printed "is drained" while five groups needed the drive.

**Cause.** Each poll matched the path again, and no match counted as complete.

**Fix.** The command replaces the path by the drive's UUID before it starts the drain. A drive that the status omits during an outage is not drained either.

**Regression.** The first version also resolved the path of a `duplicate`, and so drained its original, as another tester found. `drive remove` and `drive replace`
had always done that. No command selects a refused drive now (`test_path_of_a_duplicate_does_not_select_its_original`).
That at first also hid a dead drive with a foreign one at its path (`test_dead_drive_can_be_replaced_while_a_foreign_one_has_its_path`).

**Cost.** One more status request.

**Test.** `test_drain_by_path_follows_its_drive_to_another_path`.

## A drain was reported before the data had its copies

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** `target drain` printed "is drained" with 0 to 10% copied if the target paused, restarted or was in a planned
  stop. `target remove` then accepted, and the loss of the mirror lost most blocks.
- **Cause:** "Drained" meant that no epoch names the drive, which a failover also achieves. Drain, remove and format each
  had a test of their own, and none counted a former replica.
- **Fix:** One rule in the manager, `list_dependent_groups`. The status has its count for each drive, and all three commands
  use it. A drain that has no target to rebuild on is refused.
- **Rejected:** "Needed while it has an assignment." One dead drive with an unreadable block keeps all former assignments of
  its group, so the drain of a healthy drive would never end.
- **Test:** `tests/cluster/test_needed_drives.py::test_drain_of_a_former_replica_waits_for_the_rebuild`.
- **Cost:** A dead target can be removed only after the rebuild, or with `--assume-lost`. Two older tests removed or
  formatted a former replica of a degraded group, and now expect the refusal first.

## The removal of a dead drive unlisted its successor

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The successor had the device name of the dead drive, and was listed by a symbolic link. After `drive remove`
  of the dead drive, it was missing at the next restart.
- **Cause:** The command erased every entry of `drives` that resolved to the last path of the dead drive.
- **Fix:** Links are resolved only for a drained drive, which is known to be at its path. For any other, only the entry with
  that very name is erased.
- **Test:** `tests/cluster/test_needed_drives.py::test_removal_of_a_dead_drive_keeps_the_successor_with_its_device_name`.
- **Cost:** None.

## A replacement whose copy was blocked never got back the writes that its restart dropped

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model.

**Symptom.** A replacement received all writes, but its rebuild did not fit. It crashed just after an acknowledged write, and restarted. When its mirror was destroyed 20 s later,
the salvage lost that write. The same happened with no lack of space, if the mirror was destroyed during a long catch-up.

**Cause.** The rejoin drops unsettled blocks (E5) and reserves their space. Only a copy pass returned them, and the manager permits none while the rebuild is blocked or deferred. A pass reaches them in block order.

**Fix.** After 1 s, a `syncing` replica copies the reserved blocks, which need no new space, with or without a permission and beside any pass.

**Test.** `FullDriveRejoinTest.DroppedBlocksReturnWithoutACopyPermission` and `LongRejoinTest.DroppedBlockReturnsAheadOfThePass`.

**Cost.** A little copy traffic without a permission.

**Still open.** A second tester showed three remainders on real processes, and `KnownIssueOfLongRejoin` is expected to fail for each.

- The blocks are copied one by one, each behind the transfers of the pass. At 1 MiB/s, 16 had returned after 10 s, which was exactly the first script's write.
- An unsettled discard has no reservation, so it waits for the pass.
- A second restart before that copy ends the reservations.

## An empty option value selected the default

A tester, a model, ran `volume delete data --yes --cluster "$UNSET"`, which deleted the volume of the default cluster.

**Cause.** Options keep their value in a string, and an empty one meant "absent". `--config`, `--exec`, `--state-directory` and others
had the same flaw.

**Fix.** One validator on every option and argument makes an empty value a usage error. An empty `TWINBLOCK_CLUSTER` still counts as
unset, as is usual for environment variables.

**Cost.** A script that passed an empty value to get the default must omit the option.

**Test.** `test_empty_option_value_does_not_select_the_default`.

## A fence that timed out did not name its volume

**Found by** a tester (a model), on real processes.

**Symptom.** `node fence` of a node with an unavailable volume failed after 120 s, with no cause.

**Cause.** The manager waited for 5 minutes, longer than the command line.

**Fix.** It answers after 90 s, with the volume and the group. The fence continues.

**Test.** `NodeFenceNamesAnUnavailableVolumeBeforeTheCommandLineTimesOut`.

**Cost.** A longer fence needs the command again.

## Some errors of the HTTP API were plain text

**Found by** a tester, which is a model, on real processes.

**Symptom.** A body over 256 KiB got `413 body limit exceeded`, and a malformed request `400 bad version`, instead of JSON.

**Cause.** The HTTP server formatted these itself, and also the 504 for a handler that takes over 120 s.

**Fix.** The API gives the server its formatter. The metrics endpoint keeps plain text.

**Test.** `test_api_refuses_malformed_and_oversized_requests_in_json`. The 504 has none.

**Cost.** None.

## The API ignored the query of a change

A tester, a model, sent `DELETE /v1/volumes/NAME?volume_id=STALE`, which deleted the volume that had reused the name.
`POST /v1/targets/NAME/drain?drive=X` drained the whole target.

**Cause.** A `GET` read only its query, and every other method only its body.

**Fix.** Arguments in the other part get status 400. That includes a `GET` with a filter in its body, which listed all volumes.

**Cost.** A client that appends a meaningless query to a change must drop it.

**Test.** `test_api_refuses_arguments_in_the_wrong_part_of_a_request`.

## Commands hid that they were incomplete

**Found by** a tester, which is a model.

| Command | Cause | Fix |
|---|---|---|
| `credential revoke` reported success while cut targets accepted the credential. | It waits only for a majority. | It waits until each shard has answered or is silent, and names the silent ones. It fails if they may be all replicas of a group, or if a forced recovery has missed targets. |
| `target stop --exec` reported a stop although the process ran. | It trusted the exit status. | It waits until the manager sees the target as down. |
| `drive replace` could not be repeated after a timeout. | The new drive was already listed. | It continues if the old drive is draining or drained, or the new one has no replica. |
| `drive replace` timed out for a target with a relative `--config`. | It resolved the reported path in its own directory. | It resolves it from the directory of the configuration and its ancestors. A first version compared suffixes, and unlisted another drive of the same name. A reload also recognizes the absolute form of a relative path. |
| `cluster status` exited with 0 while the only manager refused to lead. | That manager answers the query. | It fails if the status names no leader. |
| `target stop --rack` can end the majority. | Half of the targets are no majority. | Enough of the stopping targets give up their votes first (M3). A refusal would forbid maintenance with two racks. |

**Tests.** `tests/cluster/test_incomplete_commands.py` and `PreparedStopTest.HalfOfTheTargetsLeaveAMajority`.

**Cost.** One status query per revocation.

## An `attach --preempt` that had been ended still fenced the holder

**Found by** a tester (a model). The command was ended while the manager was down, and took effect when it returned.

**Cause.** The daemon ran a control request to its end, whether or not its connection had closed.

**Fix.** The wait for the manager is cancelled when the connection closes. A fence that a manager has already started completes.

**Test.** `test_interrupted_attach_preempts_nobody`. **Cost.** None.

## The last-copy check asked the manager of another cluster

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** With `$TWINBLOCK_CLUSTER` set to a second cluster, `drive format --force` erased the last copy of a group.
- **Cause:** That manager did not list the drive, which counted as safe. `drive remove` and `drive replace` compared only
  the name of the target.
- **Fix:** All of them compare the cluster id of the session with that of the target's configuration.
- **Test:** `tests/cluster/test_needed_drives.py::test_drive_commands_do_not_ask_another_cluster`.
- **Cost:** None.

## Commands succeeded although their output was lost

A tester, a model, sent the output of `volume list`, `cluster status`, `volume verify` and `credential token` to a full device. Each
exited with 0.

**Cause.** Nothing checked the standard output's error flag. Three commands printed with a function that throws instead.

**Fix.** Every command checks the stream before it exits, and fails with the cause. A pipe whose reader has exited is no error, so
`twinblock top | head` still succeeds.

**Cost.** A change whose confirmation cannot be printed exits with 1, although it has taken effect. The message says that only the output failed.

**Test.** `test_lost_output_fails_the_command_unless_its_reader_has_exited`.

## A stop or drain gave up the only usable copy of damaged blocks

### Symptom

A tester, which is a model, showed two cases. `target stop` stopped the mirror of a drive listed as `drive_corrupted`,
and most reads failed. A drain of a last copy that misread 32 blocks deleted it, so they stayed lost after the fault.

### Cause

The last-copy rule counted replicas and ignored damage. A copy carries the version of a damaged block, but not its bytes.

### Fix

A stop needs another `in_sync` replica on a drive without mass corruption. A replica that reports unrestorable damaged
blocks does not move, and its drain is refused. Keeping it as a former replica instead would make R8 add it again after
each removal. A move that itself finds the damage is cancelled; at first it still completed.

### Tests

`test_mirror_of_a_corrupted_drive_is_not_stopped`, `test_block_returns_after_a_transient_fault_during_a_drain` and `test_drain_keeps_a_damaged_block_that_may_be_readable_again`.

### Cost and limits

A stop waits for the scrub of the corrupted drive, or until fewer than 16 of its blocks are damaged. A drain of either
mirror needs the blocks overwritten first, because the manager does not know which one has their bytes.

## A null widened an API request

**Found by** a tester, which is a model.

**Symptom.** `"node_names": null` allowed every node, and `"drive": null` or `"drive": ""` drained the whole target. A null also
skipped the checks of `volume_id` and `expected_size_bytes`, and created a volume without its `allowed_nodes`.

**Cause.** The JSON parser of Protocol Buffers treats a null field as absent. The [earlier fix](operations.md#the-manager-accepted-input-that-could-not-work)
refused a null only in an array.

**Fix.** The API refuses every null, and an empty `drive`. Its OpenAPI document has never had a nullable field. The first version missed an empty `drive` in
the lenient JSON that Protocol Buffers accepts, as a second tester found.

**Cost.** A client that sends null for unset fields must omit them.

**Test.** `test_api_refuses_a_missing_value_that_would_widen_a_request`

## After a daemon crash, an idle client wrote into a new volume of the same name

**Found by** a tester (a model). QEMU reconnects only at its next request. After a crash, a detach, and the deletion and creation of
the volume, that request went to the new volume.

**Cause.** The restriction was inferred at the detach from open connections and write records, and an idle client has neither.

**Fix.** The export records each lost connection when it ends, and a crash counts as the loss of one.

**Test.** `test_client_of_a_crashed_daemon_does_not_reach_a_new_volume_of_the_same_name`.

**Cost.** After a crash or a run of fio, a new volume of that name is exported as `VOLUME~ID`.

## `drive replace` took a foreign drive for the replacement

**Symptom.** A tester, which is a model, ran `drive replace --force` with a new drive that was already listed and `foreign`. The command formatted nothing,
removed the good drive and exited with 0. After a swap at one path, an interrupted `replace` could not be repeated.

**Cause.** Any listed path without replicas counted as a repetition, and any state but `down` and `failed` as open. Equal paths were always formatted.

**Fix.** A `foreign`, `duplicate` or `moved` drive is refused before anything changes, with the steps that release it. An open successor at the same path is not formatted again.

**Regression.** The first version took any serving drive with the old one's device name for the successor, as another tester found. It must now have no
replica, unless the drain has begun (`test_serving_drive_with_the_path_of_a_dead_one_is_no_replacement`). So a repetition still fails once
a rebuild has used the new drive: the status shows both cases alike. That case of the second test below is expected to fail.

**Cost.** None.

**Tests.** `test_replacement_by_a_listed_foreign_drive_is_refused` and `test_replacement_after_a_swap_can_be_repeated`.

## The program still reported version 1.0.0

**Found by** a tester (a model).

**Symptom.** `twinblock --version`, the status and the packages of commit 7ba0b0d said 1.0.0, so an operator could not see which processes
were upgraded.

**Cause.** The version in `CMakeLists.txt` was not raised with the formats.

**Fix.** It is 1.1.0. The upgrade tests now start from both earlier releases.

**Test.** `test_rolling_upgrade_fails_no_io` compares the versions in the status.

**A trap.** Drives of 7ba0b0d record their host's address, so an archive of them would have opened on the machine that made it and
waited for a confirmation on any other. The fixture was made with a synthetic address, and its test always confirms. A second test opens
such drives in place, without a command.

**Cost.** None.

## `cluster restart` reported a restart that had not happened

A tester, a model, gave an `--exec` command that succeeded without restarting a manager of release 1.0.0. The command reported that
every process had restarted.

**Cause.** That release reports no process id, and any answer then counted as a new process. So did any id, if the manager had not yet
answered before the restart.

**Fix.** Without an id, the command holds a connection to the old process, and requires its end. The event loop runs during `--exec`,
because a manager closes a connection after 15 s without a ping. A reset of that connection by the network still looks like an exit.

**Rejected.** Requiring a nonzero id afterwards would fail a restart that keeps release 1.0.0.

**Cost.** One more connection.

**Test.** `test_rolling_restart_notices_whether_a_manager_without_a_process_id_restarts`.

## `cluster restart` silently skipped a paused target

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** It printed "every process has restarted", and the target kept its old process.
- **Cause:** The plan omitted the targets that were down at its start, and nothing looked at them again.
- **Fix:** At the end it restarts those that are in service by then, and names the others.
- **Test:** `tests/cluster/test_planned_stop.py::test_rolling_restart_includes_a_target_that_was_silent_at_its_start`.
- **Cost:** None.

## A planned stop deferred the rebuild of a dead target

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** With three copies and one target stopped, another died. Its copy was not rebuilt until the deferral ended.
- **Cause:** One stopped original withheld the permission of every replacement.
- **Fix:** Each stopped original defers one copy, and the status classifies the group by the same count.
- **Test:** `tests/cluster/test_planned_stop.py::test_stop_defers_no_rebuild_of_another_target`.
- **Cost:** None.

## `target stop` accepted a last copy whose target was silent

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The command arrived during a 2 s pause of the target, and reported that it serves no IO. It then served the
  only `in_sync` replica.
- **Cause:** The check and the wait skipped every unreachable drive.
- **Fix:** They skip only a drive that is known not to serve: a failed, hung, sealed or missing drive of a connected target,
  which a restart may repair.
- **Test:** `tests/cluster/test_planned_stop.py::test_stop_is_refused_for_a_last_copy_on_a_silent_target`.
- **Cost:** `target stop` is also refused for a dead target with a last copy.

## The manager accepted input that could not work

**Found by** a tester, which is a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `manager run --check` passed with a missing certificate or database directory. | It only parsed the configuration. | It reads the TLS files, and checks that directory. | `test_check_names_a_missing_file` |
| The HTTP API accepted a limit of 200 bytes per second, with which all IO times out. | Only the command line checked it. | The manager refuses a limit below one block. | The refused requests in `administration_test.cpp` |
| `"node_names": [null]` allowed every node. | The JSON parser drops a null in an array, and flattens nested arrays. | The API refuses both. | The API test in `test_monitoring.py` |

**Cost.** None.

## SIGHUP left the manager and node units stopped

**Found by** testers, which are models. systemd counts that signal as a clean exit, and only the target's unit restarted after it.

**Fix.** All three units force a restart.

**Test.** `test_every_daemon_restarts_after_sighup` checks the unit files.

**Cost.** None.

## `cluster wait` returned without the third copy

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** After `volume update --copies 3`, the health stayed `ok` with two copies while a move ran, and for ever if
  the group had an unreadable block.
- **Cause:** Both postpone the change of the count, and the health compared with the count of the active record.
- **Fix:** The health compares with the count that the volumes ask for. An unreadable block postpones only a reduction.
- **Test:** `ReplicaDistributionTest.GroupIsDegradedWhileAMovePostponesTheThirdCopy` and
  `UnreadableBlockDoesNotPostponeTheThirdCopy`.
- **Cost:** None.

## A replacement timed out on a target of the previous release

**Found by** `test_replacement_restarts_a_target_of_an_earlier_release_under_an_upgraded_manager`, after two changes that each passed it alone.

**Cause.** One change deleted the restart of older targets, because 1.1.0 can reload. The other made the command write drive format 3, which 1.1.0 refuses.

**Fix.** `drive replace` restarts a target of another release, or fails before it formats if it has no way to.

## A forced format skipped the last-copy check for misread superblocks

- **Symptom:** `drive format --force` erased a last copy whose superblocks temporarily read as zeros or other bytes.
- **Cause:** A drive without a readable identity counted as no Twinblock drive.
- **Fix:** It counts as any drive of the cluster that does not serve at another path. Matching only by path was rejected, because device names change.
  A serving drive can be misread through a second path, so the health must also be `ok`.
- **Test:** `tests/cluster/operations/test_needed_drives.py::test_last_copy_with_misread_superblocks_is_not_formatted`.
- **Cost:** A disk with other content needs `--skip-last-copy-check` before the cluster runs, or while it is degraded. Exempting a drive
  with a recognized signature was rejected: a stale read returns the ext4 or LVM header that the drive had before its format.
- **Remainder:** The records of such a drive are unreadable, so volumes that the metadata does not know are not detected.

## Two final commands did not check for an intact copy that they give up

- **Symptom:** Found by reading. `delete-diverged-replicas` succeeded while the serving replicas had lost blocks or had failed.
  `--accept-unproven-blocks` took an older version than a reachable sixth replica had, and that replica was then deleted.
- **Cause:** The first left the check to a sentence in the manual. The second reads only the replicas of the group record, which has five.
- **Fix:** Both refuse. Without an override, simulator seed 1074 could not delete after a total loss, so `--accept-data-loss` is one.
  The acceptance is checked when its epoch is planned, because a replica can return after the command has started.
- **Test:** `DivergedGroupTest.DeletionIsRefused*` and `ManyKeptReplicasTest`.
- **Remainder:** The deletion does not free retained segments. That costs space until their volume is deleted, and no data.

## A drain was accepted one heartbeat before its drive reported damage

- **Symptom:** On a loaded machine, `test_drain_keeps_a_damaged_block_that_may_be_readable_again` hung once: the drain was accepted, and then waited without end.
- **Cause:** Inferred from the logs, where the drain came 150 ms after the damage was found. The refusal needed the drained drive's own report, but the status already listed that of the copy's destination.
- **Fix:** A member without a report counts as the holder while another reports a block without data.
- **Test:** `LostBlocksTest.DrainIsRefusedBeforeTheSourceReportsTheDamageThatItsMirrorHasReported`.
- **Remainder:** A drain that itself finds the damage still waits, and the status lists the block.
