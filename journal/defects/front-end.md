# Defects: front ends and the node daemon

## An aborted write landed during the daemon's reload from 1.0.0

**Found by** a tester (a model). A write waited in a kept socket while another node preempted, wrote and released. It then succeeded.

**Cause.** Version 1 of the state has no session, so the connection started at the current access generation.

**Fix.** Such a connection to a shared export starts at generation 0, so any abort fails its unread input.

**Test.** `test_queued_write_does_not_outlast_a_reservation_during_the_reload`.

**Cost.** If the attachment ever lost its write access, the writes that wait during that one reload fail with a reservation conflict.

## Without a manager, an attach over a failed export took 60 s

**Found by** a tester (a model). The failed export also vanished from the list.

**Cause.** The detach of the old attachment and the attach each had a timeout.

**Fix.** The command ends when the detach times out. A failed attach keeps the failed export listed.

**Test.** `test_attach_without_a_manager_has_one_timeout_and_keeps_the_failed_export`. **Cost.** None.

## The exit of a forked helper confirmed the writes of an NVMe host

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model, on real processes.

**Symptom.** A user-space host connected and forked an idle helper. After a planned restart, the host lost the reply to A, and the helper exited.
Another client read A and wrote B. The host's resend succeeded: reads returned A, B, A.

**Cause.** The new process identified the peer as the highest process id that had the socket, so the records ended with the helper.

**Fix.** If another process of the session has the same TCP socket, no exit confirms anything.
The first version searched only for unknown programs. A second tester lost the write again with a host that had loaded libnbd, and with a child that ran `qemu-io`.

**Not fixed.** The search misses a helper that has called `setsid`. Searching all processes for each queue could outlast the 500 ms that it has.

**Test.** `test_exit_of_a_child_confirms_no_write_of_an_nvme_host`. Its case with `setsid` is expected to fail.

**Cost.** The unconfirmed writes of such a host can fail equal ones after its exit, until a detach.

## A close timed out after a refused attach

**Found by** a tester (a model). The manager refused an attach with `BUSY` and died. `twinblock_close_node` waited, and returned `TIMEOUT`.

**Cause.** The node cancelled every failed attach, and the close waits for the cancellations.

**Fix.** There is nothing to cancel if the manager has answered `BUSY` or `NOT_FOUND`, the request was sent on only one connection, and it has preempted nobody.

**Test.** `RefusedAttachNeedsNoManagerToCancelIt`. **Cost.** None.

## Writes conflicted although no reservation existed

### Symptom

A tester, which is a model, found it. After quick rounds of acquire and release, most writes of another node failed. A
node that reached no manager failed all writes.

### Cause

A node learned its access generation only from a rate-limited delta, for which the command did not wait.

### Fix

A delta that changes a node's access is sent at once, and the command waits until the nodes that may write have
confirmed it. Targets return the access in each conflict and each probe reply, so keepalives deliver it too.

### Rejected

Repeating the refused write under the new generation is the stale write. Keeping the generation at an acquire lets a
paused node overwrite the holder.

### Test

`tests/cluster/test_reservations.py`: `test_write_after_a_release_succeeds` and
`test_node_that_reaches_no_manager_writes_after_a_release`.

### Cost

One round trip in such a command, or up to 2 s if a node has just become silent. A preemption does not wait for its
victim. The first write of a node that reaches no manager still conflicts if it precedes the next keepalive: it cannot
be told from a write that was delayed since before the reservation.

## A reservation conflict was repeated for ever

**Found by** a tester, which is a model.

**Symptom.** A fio job that had once met a reservation got `EPERM` at every later run, also after the release.

**Cause.** fio sends no `NBD_CMD_DISC`, so the record of the refused write stayed. It failed the next run's equal write, which left such a record again.

**Fix.** When a connection ends, the record of a refused write is removed if the peer has read the reply and is known to be the client itself.

A client that left the reply unread still renewed the record. A write that arrives while the node already lacks access was aborted by nothing, so its record no
longer fails a resend. The daemon could not tell that resend from a command that the client had held until the release. A preempted node keeps the old rule.

**Test.** The two tests of conflicts in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None. An unconfirmed write from before the reservation still gives an equal one a conflict, because that may be its resend.

## A bandwidth limit failed a shared NVMe export

**Found by** a tester, which is a model.

**Symptom.** One `dd` of 40 MiB at a limit of 1 MiB/s made Linux reset the controller after 30 s, and the export failed.

**Cause.** Any NVMe connection that ended with a write in progress failed a shared export. That rule is older than F5.

**Fix.** The rule is gone, and F5 checks these resends, as it does for NBD. A write that is cancelled before its first transmission leaves a record that only an
abort can fail, so its resend is applied beside other nodes too.

**Test.** `test_throttled_writes_are_applied_after_a_controller_reset` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None. Linux still resets the controller every 30 s, and fails a command after five retries.

## One corrupt TLS record failed a resuming export

**Found by** a tester (a model), with a proxy that flipped one bit of the only manager's handshake.

**Cause.** Every TLS error counts as a refused credential, and a refusal ends a resume for good.

**Fix.** A resume is repeated five times after such a refusal. Classifying the error is not enough, because corruption in the other direction arrives as an alert.

**Test.** `test_corrupt_tls_record_fails_no_resuming_export`. **Cost.** With a revoked credential, the export fails 5 s later.

## A daemon crash during the resize of an `nbd-device` stalled all such exports for 40 s

**Found by** a model, in a Linux 6.12 guest ([node-recovery.md](../decisions/node-recovery.md)).

**Cause.** The resize holds the lock of all generic netlink commands while it waits for the device's requests. After a crash nobody answered
them, and no device could reconnect until they had failed.

**Fix.** The resize no longer waits for the daemon. The daemon withholds the reply to one read, and starts a freeze through sysfs, which takes no
global lock and admits no new request. When that read is the only request left, a helper gets the socket and the reply. It starts the resize, and
sends the reply once that waits too.

**Test.** `test_crash_while_a_resize_holds_the_netlink_lock_fails_no_request`.

**Cost.** A resize reads the first block, and holds new requests for about 50 ms longer. Two branches for each NBD request.

**Not fixed.** The helper itself can be killed between its two steps, which are about 0.1 ms apart. The read then fails after 40 s, as before.
A freeze stays pending only while a request is in flight, so some process must answer one after the lock is taken, and any process can be killed.
`test_kill_of_the_helper_that_holds_the_netlink_lock_fails_no_request` widens that interval.

### A stall of 30 s after a crash

A tester, which is a model, killed only the daemon during a resize. The device waited for 30 s: the resize raises the request timeout to that, and Linux resends a request
only when its timer fires.

A build that kept the timeout at 2 s ended that stall, and was undone. While the helper holds the lock, an expired timer must fail its request, or nothing would end the wait
after a kill. With the helper delayed by 5 s, the kernel therefore shut the socket down and failed the device's requests
(`test_crash_while_a_resize_holds_the_netlink_lock_fails_no_request`). One timer is both the tolerated delay of the helper and the stall after a crash, and the stall is the lesser bug.
`test_nbd_device_resumes_at_once_after_a_crash_during_its_resize` is the expected failure.

## A crash of the daemon during `nvme disconnect` blocks the host's IO for a day

**Found by** a tester, which is a model.

**Symptom.** A read was in flight when the disconnect began, and the daemon was killed. Both stayed blocked, also after the daemon had returned.

**Cause.** Linux does not recover a controller that it is deleting, so only the timeout of the command ends it. The [udev rule](front-end.md#a-bandwidth-limit-made-linuxs-nvme-host-fail-writes) makes that a day.

**Not fixed.** The host never reconnects, so the next daemon cannot answer. A shorter timeout would again fail the writes that wait for a limit, with no fault.

**Test.** `test_read_ends_although_the_daemon_crashes_during_a_disconnect` in `tests/guest/test_nvme_host.py` is an expected failure. It passes with a timeout of 8 s.

## A daemon crash during a ublk partition scan blocked the device until a reboot

**Found by** a model, by reading the driver, and confirmed in a Linux 6.12 guest ([node-recovery.md](../decisions/node-recovery.md)).

**Cause.** `START_DEV` holds the device's mutex while it reads the partition table. When the server dies, the driver keeps that read
for a recovery, which needs the mutex.

**Fix.** The start no longer scans. The device helper starts the device under a cgroup device program that denies block devices to that
one process, so the kernel's open for the scan fails. The daemon then recovers the device, and a helper scans it with `BLKRRPART`, which
does not take the mutex. After a crash, the next daemon finds the device by its instance id, deletes it and creates another.

The first fix only made the helper serve the scan, and failed when the helper was killed too. It still applies, with a warning, where the
program cannot be attached: without cgroup v2, or where `bpf` is forbidden. The driver's own way to suppress the scan, an unprivileged
server, was rejected because it is permanent, and `fdisk` could not reload the table.

**Tests.** `test_crash_during_a_partition_scan_leaves_no_blocked_device`, which kills the daemon or all processes of the unit, and
`test_new_ublk_device_has_its_partitions`. `test_kill_during_a_partition_scan_without_bpf_leaves_no_blocked_device` is expected to fail.

**Cost.** Each ublk attach includes one recovery of the device, and one more helper process.

## A crash while resuming, or a full state directory, failed an unfenced export

**Found by** two testers (models). The export was `failed` with "attachment N has been fenced" or "No space left on device".

**Cause.** The manager replaced the attachment at once, and the daemon saved the new id only after the fence. A failed save detached the export.

**Fix.** The idempotency key of a resume follows from the saved instance and attachment ids, so the next process gets the same attachment. A process
uses it only once its id is saved, so no two processes write with one attachment. A failed save is retried. Saving a random key first was
rejected, because a full directory prevents that too.

**Tests.** `test_crash_before_the_new_attachment_is_saved_fails_no_export` and `test_start_with_a_full_state_directory_fails_no_export`.

**Cost.** IO waits for as long as the directory is full.

## After a crash with a full state directory, IO waited without a timeout

**Found by** a model, as what remained of an earlier fix, which waited for space instead of failing the export.

**Cause.** An export may use its new attachment only once the id is saved (F3), and each save needed space for a new file.

**Fix.** The daemon keeps `exports.reserve`, with the space for one more state. On a full file system it overwrites that file and exchanges
the two, so the export resumes. Deleting the reserve to make room was rejected, because the program that filled the file system could take the space.

**Test.** `test_start_with_a_full_state_directory_fails_no_export`, through three crashes.

**Cost.** One more file, and two `fallocate` calls per save. A copy-on-write file system can still refuse the overwrite, and IO then waits as before.

## The daemon deadlocked while it identified an NBD client

**Found by** a tester, which is a model.

**Symptom.** Every export hung when a program that had mapped files on one of the daemon's devices opened an NBD connection, or at a planned restart.

**Cause.** A regression from [the identification of peers](../decisions/resend-evidence.md). The event loop read `/proc/PID/maps`, which waits for the peer's mmap lock. The peer held that
lock while it waited for IO that only this loop could serve.

**Fix.** A thread identifies every peer that is not known by name. Only that connection waits, and after 2 s it goes on as a possible proxy. A bounded wait on the loop
was rejected, because those of many connections would add up to a fence.

**Test.** `test_client_whose_mappings_cannot_be_read_stalls_no_export` in `tests/cluster/test_client_exit.py`.

**Cost.** A thread and a few milliseconds for each such connection.

## Full NVMe queues of deallocations stalled the daemon

**Found by** a tester, which is a model.

**Symptom.** 1,905 commands of 255 ranges took up to 2 GiB, stalled every export for up to 11 s, and got a shared export fenced.

**Cause.** A command counted as its 4 KiB of data, but started a task for each range.

**Fix.** Each range counts as 32 KiB towards the limits of its connection and server, so a few thousand run at a time.

**Test.** `test_full_queues_of_deallocations_take_bounded_memory` in `tests/cluster/test_node_memory_limits.py`.

**Cost.** The later commands of such a queue wait unread.

## A deep NBD queue takes several timeouts (open)

**Found by** a tester, which is a model.

**Symptom.** With one group unavailable, the last of 1,000 writes of 512 KiB on one connection ended after up to 38 s, and writes to available groups waited as long.
With all groups unavailable, 8,000 writes of 4 KiB ended in batches, the last after 98 s. No data was wrong.

**Cause.** The [shared timeout](front-end.md#requests-behind-a-connections-limit-took-several-timeouts) of unread requests decays from the first successful write, even one to another group, so each further batch gets a
longer timeout of its own. It also covers only 512 requests.

**Fix.** None. Both limits exist so that a steady writer gets no errors after an outage. The front end knows neither when an unread request arrived nor which group has
returned, so removing them brings that bug back. A fix needs the availability of each request's groups from the client.

**Test.** `KnownIssueOfDeepQueue` in `tests/unit/frontend/deep_queue_test.cpp` has an expected failure for each cause, and `DeepQueueTest` the same cases without the trigger.

## Each planned restart leaked a file descriptor

**Found by** a tester (a model): 20 more open files after 20 restarts.

**Cause.** `/proc/self/cmdline` was open without `O_CLOEXEC` at the exec. **Fix.** It is closed first.

**Test.** `test_restart_leaves_no_file_of_the_previous_process_open`. **Cost.** None.

## A detach ignored its timeout

### Symptom

A tester, which is a model, found it. With 4,000 writes queued under a limit, `twinblock_detach` took 40 s with a
timeout of 3 s.

### Cause

It waited for started IO without a deadline, and started the timeout afterwards.

### Fix

It waits for IO for three quarters of the timeout, and then fails the rest. A write that was sent reports the fence only
if the manager confirms it. The first contact with the groups now counts towards the timeout of an attach too.

### Test

`tests/unit/client/queued_io_test.cpp`: the two tests of a detach.

### Cost

Requests that a detach used to complete after its timeout now fail.

## `detach` removed a device that was mounted through a loop device

**Found by** a tester (a model), with `mount -o offset=N`. The next fsync failed.

**Cause.** The only check was an exclusive open, and a loop device does not claim its backing device.

**Fix.** The check also reads the backing files of all loop devices in sysfs.

**Test.** The end of `test_restart_beside_a_failed_nbd_device_keeps_the_others_working`. **Cost.** None.

## `detach` removed a mounted NVMe device whose host was reconnecting

**Found by** a tester (a model), within Linux's reconnect delay after a daemon crash. The file system lost its unsynced data.

**Cause.** The check looked only at open connections.

**Fix.** The export tracks each host from its first IO queue to its shutdown, and saves their identifiers. The first version
tracked only the last controller, and the second saved only whether a host remained. Each let a tester hide a host behind a second one.
After a crash of an older release the host is unknown, and the first that connects is taken for it.

**Test.** `test_detach_is_refused_until_a_lost_nvme_host_has_shut_down` and `test_second_nvme_host_does_not_replace_a_lost_one_after_a_restart`.

**Cost.** One save for each connect and shutdown. After a host that never shuts down, `detach` needs `--force`.

## NBD_CMD_DISC during the drain of a planned restart counted as an interruption

**Found by** a tester, which is a model, on real processes.

**Symptom.** An idle `qemu-io` exited properly during the drain. After a detach, the next export had a new name.

**Cause.** A draining connection read no request, so it ended with unread input.

**Fix.** It still handles `NBD_CMD_DISC`, if that is its next request.

**Test.** `NbdTest.DisconnectDuringADrainIsNoLossOfTheClient`.

**Cost.** None.

## An immediate NBD_CMD_DISC counted as an interruption

**Found by** a tester, which is a model, on real processes.

**Symptom.** A health check connected, sent `NBD_CMD_DISC` and closed. After a detach, the next export had a new name.

**Cause.** The daemon read no request while it identified the peer, so the connection ended with unread input.

**Fix.** `NBD_CMD_DISC` does not wait for the identification. [The drain of a planned restart](front-end.md#nbd_cmd_disc-during-the-drain-of-a-planned-restart-counted-as-an-interruption) had the same mistake.

**Test.** `test_export_keeps_its_name_after_clients_that_only_disconnect`.

**Cost.** None.

## After an upgrade, a client of the empty export name wrote into another volume

**Found by** two testers (models). QEMU connected by the empty name under release 1.0.0. After a reload, a detach and the attach of
another volume, it wrote into that volume.

**Cause.** Version 1 of the saved state lacks `was_selected_as_default`, and its absence was read as false.

**Fix.** State without `tracks_lost_clients` is converted when it is parsed: each NBD export may have had the empty name and a lost
client. That includes version 2, whose false flag can stem from version 1. Its restrictions of volume names become read-only.

**Tests.** `test_client_of_the_empty_name_reaches_no_other_volume`, and `SavedStateTest`.

**Cost.** After the end of an upgraded export, the empty name stays with its volume until the socket file is removed.

**Not covered.** A client that lost its connection before a planned upgrade and has not reconnected counts as idle, so it can reach
the next writable export of the same volume. Counting it as interrupted would rename every export after every upgrade.

## A client of the empty export name wrote into another volume

**Found by** a tester (a model). QEMU used one volume by the empty name. A second volume was attached, written by fio and detached.
After the first was detached and the second attached again, QEMU wrote into the second.

**Cause.** An export with unconfirmed writes bound the empty name although it never had it, and so did any failed export. A later
restriction for the right volume was then dropped.

**Fix.** An export restricts the empty name only if a client selected it by that name, or if it fails while it has it. A name that
two volumes have claimed selects neither.

**Test.** `test_end_of_another_export_does_not_take_the_empty_name`.

**Cost.** None.

## Equal requests of a client with a short timeout never got their error

**Found by** the simulator, seed 10400190020. Commit b494ea7 fails it too.

**Symptom.** A Linux NBD client with a timeout of 1 s resent several equal discards for over 200 s, while their group could not write.
G5 promises an error once the attempts add up to 10 s.

**Cause.** The export [adds up the cancelled attempts](client.md#a-client-with-a-short-timeout-resent-for-ever) by range and checksum, and kept one sum for each.
Equal requests that a close cancelled together replaced each other's sums, so all but one started from zero again.

**Fix.** Each cancelled request leaves its own sum, and each resend takes the largest. The limit of 65,536 sums and their expiry are unchanged.

**Regression.** The first version took the oldest sum. A tester, which is a model, abandoned eight equal reads, and one resent read then cycled through their sums
for 75 s (`NbdTest.AbandonedEqualRequestsDoNotDelayTheErrorOfAResentOne`).

**Test.** `NbdTest.EqualRequestsOfAClientWithAShortTimeoutGetTheirErrors`. The seed passes.

**Cost.** If a client gives up on several equal requests after 10 s, as many equal ones get the shortened timeout, instead of one.
The sums expire 20 s after the export's last cancellation.

## Resends of many equal requests blocked the daemon

**Found by** a tester, which is a model.

**Symptom.** 64 NBD connections with 500 equal reads each closed during a stall, and resent them. The event loop blocked for 35 s, and another volume's shared export was fenced.

**Cause.** A regression from [the choice of the largest sum](front-end.md#equal-requests-of-a-client-with-a-short-timeout-never-got-their-error). Each resend scanned the sums of all its equals.

**Fix.** The sums of equal requests are ordered by duration, so one lookup finds the largest. The other export's worst latency in that run is now 0.6 s.

**Test.** `NbdTest.ResendsOfEqualRequestsCostAboutAsMuchAsThoseOfDistinctOnes`.

**Cost.** None.

## Thousands of equal resent writes timed out on a healthy cluster

**Found by** a tester, which is a model: 1,447 of 2,000 equal resent NBD writes failed once.

**Symptom.** In a reproduction on real processes, 2,000 resends of one block took 6.7 to 7.5 s of their 10 s, and 2,000 of distinct blocks 0.3 s. None failed in those runs.

**Cause.** Each resend searched the list of its originals once for each original, which took 73% of the daemon's time. The first guess, a query of the manager for each resend, was wrong.

**Fix.** A binary search. The 2,000 resends take 1.2 to 1.8 s.

**Not fixed.** Resends that overlap each other run one at a time, because each must see the result of the previous one (F5). A long enough queue still times out.

**Test.** `ResendTest.CostOfAResendIsNotQuadraticInItsEqualOriginals`. `KnownIssueOfOverlappingResends` is expected to fail.

**Cost.** None.

## The exit of a parent confirmed the writes of its forked child

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model, on real processes.

**Symptom.** A program connected and forked. The child lost the reply to A, and the parent exited. Another client read A and wrote B. The child's resend succeeded: reads returned A, B, A.

**Cause.** The records belong to the process that connected. The daemon notices an inherited socket only at a write after that process has exited.

**Not fixed**, and no fix was tried. Once the socket is closed, nothing shows who shared it. A search at each write would cost milliseconds.
Ignoring the exit of every client that has children would give lasting `EIO` to ordinary programs.

**Test.** `test_resend_of_a_child_replaces_no_write_after_the_exit_of_its_parent` is expected to fail.

## An export aborted a write long after a release

### Symptom

A tester, which is a model, found it. Seconds after another node had acquired and released a reservation, the next write
of an NVMe host conflicted.

### Cause

One delta covered both changes, so the reservation looked unchanged and the export was not notified. It noticed the new
generation with its next input, and aborted that.

### Fix

Every change of an attachment's access notifies the export, before the node confirms it to the manager.

### Test

`tests/cluster/test_reservations.py`: `test_write_after_a_release_succeeds`.

### Cost

None.

## `detach` removed a mounted device if its check failed

**Found by** a model, by reading. In a guest whose daemon could start no process, `detach` did not refuse a mounted device.

**Cause.** The device helper opens the device exclusively. Every error other than `EBUSY` counted as "unused", also a helper that had not run.

**Fix.** Only a successful open or a missing device counts as unused. Any other error refuses the detach, and names its cause and `--force`.

**Test.** `test_detach_is_refused_if_the_helper_cannot_check_a_mounted_device`. **Cost.** None.

## Writes of a closed NVMe queue replaced later ones

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model.

**Symptom.** A host closed an IO queue with more data than the paused daemon's receive window. Another node wrote the same blocks, and the old writes then
replaced some.

**Cause.** The FIN waited behind the unsent data, so [the poll of the socket](front-end.md#the-write-of-a-closed-connection-replaced-a-later-one) showed an open connection.

**Fix.** For a peer on the same machine, the check first reads the state of the peer's socket with sock_diag(7). The socket of any other gets a receive buffer
that holds its whole queue, so the window never closes and the FIN arrives while the daemon is paused.

**Test.** The two tests of closed queues in `tests/cluster/test_closed_connections.py`.

**Cost.** Four more system calls for each write chunk of a local NVMe host, except on the only queue of an exclusive export. Up to 129 MiB of unread data in the
kernel for each remote queue. That buffer needs `CAP_NET_ADMIN`.

**Not fixed.** The network or a proxy can still delay the FIN, and until it arrives the packets are those of a host that waits for its completions. Only a
round trip after the write has its version could tell them apart. NVMe/TCP has none: an R2T precedes the data, and Write Zeroes has no R2T. Sending the
first byte of a completion and awaiting its TCP acknowledgement would add a delayed ACK, about 40 ms, to each write; it was not built.

Nor would it close the case. A proxy, which the daemon cannot tell from a remote host, acknowledges that byte itself. In one history the host waits for its completion;
in the other it has closed its queue, another node has written, and the proxy has not forwarded the close. All packets at the daemon and the targets are equal, since the
other node's write may also be concurrent in the first. A waiting host sends nothing on that queue, so a wait does not end, and keep-alives use another connection.
Failing every write that another node's has overtaken fails concurrent writes with no fault, and misses a command that the proxy has delayed too.
`test_nvme_write_that_arrives_before_a_delayed_fin_replaces_no_later_write` is the expected failure.

## A flood's first requests took a volume's share after they had timed out

**Found by** `OverloadTest`, whose fairness bound had always failed on about one seed in five. An unrelated change moved its fixed seed to
such a schedule.

**Cause.** An attachment's window got its first limit at the first completion. On a drive of 2 MiB/s that takes 2 s, in which a node sends
over 10 s of its share. The drive served that backlog after it had timed out.

**Fix.** The window stops growing at the first busy notice, from four requests on. The test is unchanged.

**Wrong guesses.** The fair queue's virtual time seemed too fast. Three changes there, and a minimum window of two, all made it worse:

| Variant | Seeds of 24 that miss a bound |
|---|---|
| Before | 4 |
| A credit of one request for a returning volume | 24 |
| Virtual time divided by all known volumes | 9 |
| Divided by the waiting and running ones | 11 |
| A minimum window of 2 | 10 |
| The fix | 1 |

**Cost.** One comparison per IO. The remaining seed gives one volume 84.5% of its share, against 85%.

## A forked child deadlocked in its own node

### Symptom

A tester, which is a model, found it. A program opened a node and forked workers. In about half of its starts, a worker
never returned from its first calls.

### Cause

The event loop's thread was in a TLS handshake, so the child inherited held locks of OpenSSL and of static initializers.

### Fix

The fork handler pauses every event loop of the library between two tasks. A loop that is in a callback of the program
counts as paused, so that callback may wait for the forking thread.

### Test

`tests/cluster/test_library_host.py`: `ChildrenForkedDuringAHandshakeOpenNodes`.

### Cost

An uncontended mutex around each callback, and a fork waits for the running tasks. A thread inside `getaddrinfo` is not
paused, because a DNS outage would then delay every fork.

## Full mirrors refused each other's discards in a merge

**Found by** a model, by reading, and shown with real targets on the simulated environment.

**Symptom.** Two full drives had used their repair reserves, and each had one discard of an unwritten block that the other lacked. Their merge never ended.
A merging group admits no request that frees space.

**Cause.** When [all replicas are full](../decisions/full-drive-merges.md), each stores the missing versions without data. A discard has no data to omit, and the limit on
discards, which protects the working space of overwrites, refused it. A serving group is not affected: a discard that covers stored data is exempt from that limit.

**Fix.** Once all replicas that could serve are out of space, the discards of a merge may use twice the reserve. No limit at all was rejected, because
one group could then stop the overwrites of all others on the drive.

**Test.** `FullMirrorsDiscardTest.BothStoreTheMissingDiscardsAfterRepairsHaveUsedTheReserve`.

**Cost.** Up to 0.8% of the drive, out of the log reserve.

**Open.** The merge still waits if each replica lacks more discards than that holds (`KnownIssueOfFullMirrors`).

## A half-closed client blocked all new connections

**Found by** a tester, which is a model.

**Symptom.** A client with 128 MiB of reads outstanding shut down its sending side and was paused. No handshake with its export completed.

**Cause.** A handshake waited without a deadline for every connection whose peer had stopped sending.

**Fix.** It waits 1 s for such a connection. That is safe now that each write [checks its own connection](front-end.md#the-write-of-a-closed-connection-replaced-a-later-one).

**Test.** `test_half_closed_client_that_reads_no_reply_does_not_block_new_connections` in `tests/cluster/test_closed_connections.py`.

**Cost.** Beside such a client, each handshake takes 1 s.

## The resend of a fused pair survived Preempt and Abort

**Found by** a tester, which is a model.

**Symptom.** A Compare and Write lost its connection while it waited for its data. After an abort and a release, its resend succeeded.

**Cause.** Held fused commands left no record, because Linux resends none. Other hosts can.

**Fix.** The first command of a held pair leaves the record. At first that record turned the miscompare of any later pair into an IO error, which the
simulator found. A miscompare is now returned if the original never started.

**Test.** `NvmeTest.AbortCoversTheResendOfAFusedPairWithoutItsData`.

**Cost.** None.

## Each replacement of an export failed at the record limit

**Found by** a tester, which is a model.

**Symptom.** After the limit had failed an NBD export, every later export of that volume on the node failed at its first write.

**Cause.** An export inherited all NBD records while the empty name could select it, even if no client had ever used that name.

**Fix.** An export that is over the limit, or whose permanent record has failed a write, gives up its name. Records pass on only if an earlier
client can reach the next export by a name that it has used. At first that held only in those two cases, and the simulator then found a failed discard in
the renamed successor of a fenced export.

That assumed that every client with records had left a restriction of its name. nbdkit leaves records and disconnects properly. Another tester, also a model,
selected a renamed export by the empty name: the detach deleted the records, and the resend replaced another node's write. The daemon now saves which volumes
have records that the empty name may reach, until those records are gone. A restriction of that name was rejected, because a clean run of nbdkit would take it
from all other volumes.

At first a restriction of the empty name kept all records too. A third tester showed that one fio run by that name then made refusals outlast every new attach. Now only
the saved list counts (`test_earlier_client_of_the_empty_name_keeps_no_record_of_a_named_client`).

**Test.** `test_export_that_no_earlier_client_can_reach_inherits_no_record` in `tests/cluster/test_resend_evidence.py`, and
`test_resend_by_the_empty_name_replaces_no_write_after_a_renamed_export`.

**Cost.** Two optional fields of the saved state.

## An interrupted detach dropped the write records of an export that then resumed

**Found by** a tester, which is a model, on real processes.

**Symptom.** A stop or detach waited for the manager, and the daemon was killed. The export resumed, and a resend replaced newer data: reads returned A, B, A.

**Cause.** The detach removed the records from their mapped file at once, but saved the end of the export only after the manager had answered.

**Fix.** If the export has records of lost connections, the daemon first saves it as failed. If that save fails, it keeps the records.

**Test.** `ExportResumptionTest.DetachKeepsTheWriteRecordsUntilTheFailureIsSaved`.

**Cost.** One more save. After such a crash, the export needs a new attach.

## A write from before a detach landed in the next export

**Found by** a tester (a model), from a limit in the manual. QEMU held a write through a daemon crash, a detach and a reported fence.
Another node then wrote the block. When the first node attached again, QEMU reconnected by the same name and replaced that block.

**Cause.** After an ordinary detach, the name stayed with the volume and was writable. The write records cannot help, because the
old export never read the write.

**Fix.** Each export keeps the worst way in which one of its NBD connections ended. If a client was interrupted, only a read-only
export of the same volume gets the name again. The simulator no longer credits a reconnecting client to the next export, and fails
with `--disable-rule f3_interrupted_client`.

| Option | Result |
|---|---|
| Rename after every connection without `NBD_CMD_DISC` | Rejected: fio never sends it, so its URI would change at each attach. |
| Rename only if the volume had another attachment in between | Rejected: the old write would still replace that of a new client on the same node. |
| Save each connection, so that a crash without clients renames nothing | Not built: two syncs on the event loop per connection, and a full state directory would refuse clients. |

**Test.** `test_interrupted_client_reaches_no_later_writable_export`. Its first run showed that the fix read an outdated copy of the
flag for the empty name.

**Cost.** After a crash, or a detach or SIGTERM with a client connected, later writable exports are named `VOLUME~ID` until the socket
file is removed. One optional field of the saved state.

**Proxies.** A proxy that ends while idle sends the same bytes as fio. The daemon now [identifies its peer](../decisions/resend-evidence.md), and the end of a proxy without
`NBD_CMD_DISC` counts as an interruption (`test_client_behind_an_ended_proxy_reaches_no_later_writable_export`).

**Not fixed.** An unrecognized proxy, a server that disconnects properly, and a client that an earlier release had lost each have an expected failure. Renaming was
built for the last two, and undone: a tester showed that it took the name after every upgrade, and after a read-only run of `qemu-nbd`.
For the first, it took the name from fio when the daemon ran in a container.

No narrower rule exists for the servers and proxies. `qemu-nbd` closes its clients before it sends `NBD_CMD_DISC`, so the daemon sees the same whether a client still holds a write or has
left. After the next attach, a new server sends the volume's name and a write that no export has seen: an old client's in one history, a new client's in the other.
A client can wait for any time, and a refusal fails the history with no fault. Renaming only after another node's attachment would still change the URI at each planned switchover.
An earlier release saved the same state with and without a lost client, so the upgrade has the same two histories.

## An interrupted NVMe reconnect was refused for good

**Found by** a tester, which is a model, by reading.

**Symptom.** If a controller ended between its admin Connect and an IO Connect, as by a cut beyond its keep-alive timeout, the refusal had Do Not Retry.
Linux 6.12 removes a controller at such a refusal, which fails its IO. Only the status was reproduced, with a host in user space.

**Cause.** Every failed command got that bit.

**Fix.** The refusal of an IO queue lacks it. An ended export still refuses the admin queue with it.

**Test.** `tests/cluster/test_nvme_reconnect.py`.

**Cost.** None.

## After a daemon restart, IO had no timeout

**Found by** the simulator, whose check and the manual were then relaxed, and again by a tester (a model): a read had no reply in 40 s.

**Cause.** The manager answered a resume only after the fence of the old attachment, which needs the volume. Until then the daemon had no export, read
no request, and refused a detach or restart.

**Fix.** The manager answers at once if the node awaits the fence itself. The attachment holds each IO until that fence is complete or the IO's timeout has
passed, so F1 holds as before. The export is otherwise a running one. The simulator's G5 check counts this time again.
A wrapper around the attachment was rejected: its wait and the IO would each have had a timeout.
The first version reported the resumed attachment as an unfenced peer, so safe resends failed. `test_devices_recover_from_each_restart` showed that.

**Test.** `test_unavailable_volume_does_not_delay_the_other_exports`.

**Cost.** One optional field, one more manager call for each resume, and one branch for each IO.

**Not fixed.** Until a manager answers, IO still waits, because an error would end the file systems of healthy volumes. A planned restart is refused
without a manager, so this takes a crash or a loss of the managers just after the check. G5 omits that time. An older manager answers only after the fence.
`test_io_after_a_crash_without_a_manager_ends_within_its_timeout` shows it.

## A pause of the daemon expired a Keep Alive that had arrived in time

**Found by** a tester, which is a model.

**Symptom.** After a pause of 4 s, the daemon closed a controller whose Keep Alive lay unread in its socket.

**Cause.** The timer ran before the socket was read.

**Fix.** The 1 s of granularity starts when the timeout is noticed, and the socket is read meanwhile.

**Test.** `test_keep_alive_that_arrives_during_a_pause_counts` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None.

## Linux can split a direct write inside a block

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model. A direct write of 2 MiB of whole blocks, from a buffer with 512-byte alignment, showed blocks that
mixed two writes, on all three kernel front ends.

**Cause.** Linux ends a bio after 256 pages, and rounds that to the logical block size, which was 512 bytes. The daemon got two independent
partial writes.

**Fix.** `volume create --sector-size 4096` gives a volume's devices a logical block size of 4,096 bytes, inside which Linux never splits. An
export saves the size at its attach, so the upgrade of a daemon that ignored it does not change it under a connected host.

**Tried.** With 512-byte sectors, ublk and NVMe/TCP advertised a request boundary every 512 KiB, so that the end of one bio and the start of the
next would fit in one request. One run passed by chance, and the change was committed. A trace then showed all 12 of 12 writes still split,
because Linux never merges the part that it has cut off a bio. It was reverted, and the test now reads that trace.

**Not fixed with 512-byte sectors,** which remain the default. No server can cure that:

1. Take two histories on such a device. In the first, a program writes a whole block, and Linux sends sectors 0 to 6 as the end of one request
   and sector 7 in another. In the second, a program writes only the data of that first request, and waits for it.
2. Until the server replies, it can have received the same bytes in both. NBD, NVMe and ublk have no field that relates two requests, and Linux
   may send the second request arbitrarily late, because its thread can be preempted or wait for a page in between.
3. In the second history the server must reply with success, because the write is valid and nothing else will arrive. From then on every read, on
   any node, must return those seven sectors.
4. So it does the same in the first history, where a read before the second request returns a mixed block.

An error fails a valid write of the second history. A wait has no bound in the first, so any finite one fails there. Nothing can be recorded
earlier, because the first request is the first event that the server sees. A DMA alignment of a page would refuse valid writes, and no driver of
Linux 6.12 lets a server set it. A default of 4,096 bytes would break disk images with 512-byte partition tables, and 512-byte direct IO.

**Tests.** `tests/guest/test_split_writes.py`, with an expected failure for an `nbd-device` with 512-byte sectors, and `tests/cluster/test_sector_size.py`.

**Cost.** Optional fields in the volume record and the saved export. A volume cannot change its sector size later.

## A key takeover left the old process attached

### Symptom

A tester, which is a model, found it. After a peer had preempted a node, or with an unchanged key, the documented
takeover succeeded and the node's old process then overwrote the new one's data.

### Cause

A replacement fenced older attachments only if the node was registered with another key. An attachment remembered only
the first key that it had lost.

### Fix

Every successful replacement fences the node's older writable attachments. A preemption matches any of the keys that an
attachment has lost, and every key once it has lost eight.

### Rejected

Fencing on every preemption would end a node's other attachments whenever it preempts a peer.

### Test

`tests/cluster/test_reservations.py`: `test_replacing_the_key_fences_the_old_process` and
`test_preempting_the_last_of_several_lost_keys_fences_the_old_process`. The simulator's takeover now also uses an equal
key and an unregistered node.

### Cost

Replacing a key by itself now fences. A library scenario asserted the opposite, and now asserts the fence.

## A large resent discard took more than 10 s

**Found by** a tester, which is a model.

**Symptom.** Beside another node, a repeated discard of 4 GiB took 13 s, and a queue of them much longer.

**Cause.** Such a resend needs a compare-and-write of each block, and the timeout was suspended for it.

**Fix.** The timeout now applies, so the request fails after 10 s. The comparison changes no data, so it can stop anywhere. A faster success needs a lock request for a
range. A read followed by a plain discard was rejected: it could replace a write that another node made in between.

**Test.** `test_large_resent_discard_beside_another_node_ends_within_the_timeout` in `tests/cluster/test_request_timeouts.py`.

**Cost.** A discard of gigabytes that may be a resend now gets an error beside another node, where it succeeded late.

## A late resend of an aborted write landed after the release

**Found by** a model, from a limit in the manual.

**Symptom.** A connection was lost before the data of a write had arrived, and a reservation then aborted the node's writes. After another write of that range
and the resend window, the resend succeeded.

**Cause.** Such a record matches any data, so it was limited to the window for every client, to keep its range writable. Only Linux and QEMU are known to
resend within one.

**Fix.** After an abort, the record of any other client stays until that client exits or the volume is attached again, like one with a checksum. It does not
apply to Linux and QEMU outside their windows. The daemon logs the first refusal, with the remedy.

**Test.** `ResendTest.AbortCoversALateResendOfAWriteWhoseDataNeverArrived`.

**Cost.** After both faults, such clients get a reservation conflict for that range until then. If the command's range had not been read either, that is every range.

## A bandwidth limit made Linux's NVMe host fail writes

**Found by** a tester (a model). With a limit of 400 KB/s, an `fsync` of 100 MiB on ext4 got `EIO` after about 200 s.

**Cause.** A command waits for the limit without a bound. Linux resets the controller after 30 s, and fails a command after five retries.

**Fix.** The package's udev rule sets the timeout of Twinblock's namespaces to a day. The daemon has its own IO timeout, and the keep-alive
detects a lost one. Smaller queues were rejected, because a connected host keeps its depth when a limit is set. Starting a command early would break the limit.

**Test.** `test_command_that_waits_for_a_limit_outlasts_the_default_timeout`.

**Cost.** A host without the package must set `queue/io_timeout` itself. With `--keep-alive-tmo 0`, IO to a paused daemon now waits.

## Reads that waited for one volume's limit stopped all NBD exports

**Found by** a tester, which is a model.

**Symptom.** With 40 connections that read 32 MiB each from a volume with a bandwidth limit, a read of another volume took over 33 s.

**Cause.** All exports share the server's total of 1 GiB, at which no connection started a request.

**Fix.** An export that holds less than 32 MiB may start a request at any total, and so may a handshake.

That let 33 such exports hold the total for good. Another tester, also a model, showed that NVMe admin queues were then not read, so the keep-alive timeout of an unrelated
controller expired. Every connection without a session may now start a request while it has no unsent reply.

**Test.** `test_reads_that_wait_for_a_limit_stall_no_other_export` and `test_reads_that_wait_for_limits_stall_no_nvme_admin_queue` in `tests/cluster/test_node_memory_limits.py`.

**Cost.** Each export can hold up to 64 MiB beyond the total, and each admin queue one reply.

## A program's log socket made it a possible proxy

**Found by** a tester, which is a model.

**Symptom.** A libnbd program wrote to a shared export, and exited without `NBD_CMD_DISC`. After a read and an overwrite, an equal write got `EIO`.
The program had a Unix socket as its output, like each systemd service, or a pipe as its input.

**Cause.** Any such channel could lead to a client of the program's own, so neither its read of a reply nor its exit confirmed the write.

**Not fixed.** An attempt ignored a socket that is only the standard output or error. Another tester, also a model, then lost a write behind a relay with one process for
each direction, whose connecting process has nothing else. That [is worse](front-end.md#an-nbd-server-in-front-of-an-export-was-taken-for-the-client) than the error, so the change was undone.
A program between two pipes looks like a relay too, as behind `ssh`.

The same tester showed that such a relay was never recognized if its output is a pipe. Counting that pipe would give the error to every `program | tee`, with no fault.
The daemon now [finds the relay's other process](front-end.md#a-relay-with-an-output-pipe-was-taken-for-the-client) instead.

**Test.** `tests/cluster/test_libnbd_clients.py` has both errors as expected failures. `tests/cluster/test_forking_relay.py` has the relay.

## Hundreds of NBD connections of one process stall the daemon (open)

**Found by** a tester, which is a model, on real processes.

**Symptom.** A Python program sent one write on each of 600 connections, and IO of all exports waited for 18 s. With 200 it waited for 2 s. No data was lost.

**Cause.** Each session inspects all descriptors of its peer on the event loop, at its first write and whenever their count has changed. The cost is quadratic in the connections.
Programs that the daemon knows by name, such as fio and `qemu-io`, are not inspected.

**No fix.** Sessions could share a result while the count is unchanged, but a new session would then miss a listener that has replaced another descriptor, and take a proxy for a direct client.
Comparing the descriptors themselves is still quadratic. The inspection has to move off the event loop, with the write waiting for it. That was not attempted.

**Test.** `test_first_writes_of_many_connections_cost_about_as_much_as_later_ones`, an expected failure.

## A crash during an attach left an NBD device without a daemon

**Found by** a tester, which is a model.

**Symptom.** The next daemon made a second device. The first outlasted the detach and the daemon's exit, and a program that read it blocked.

**Cause.** The kernel selects the index, so the daemon can save it only after the device exists.

**Fix.** A daemon whose saved index is missing or wrong looks for the device with the export's identifier in `/sys/block`.

**Test.** `test_crash_during_the_attach_of_an_nbd_device_leaves_no_device_after_the_detach` in `tests/guest/test_device_isolation.py`.

**Cost.** One scan of `/sys/block` for each new device.

## A signal to a writer hung an `nbd-device`

**Found by** a tester, which is a model.

**Symptom.** On Linux 6.12, large direct writes of processes with a timer made the driver log "Unexpected reply". All IO of the device then hung, with the
export `ok`.

**Cause.** After a signal interrupts a blocked send, the driver continues under another tag, and drops the socket at the reply. The daemon supplied a socket
only at its start.

**Fix.** The driver's socket has a send buffer for its whole queue, so that no send blocks. If the connection ends anyway, the daemon supplies a new socket, and
F5 checks the resends.

**Test.** `tests/guest/test_device_connections.py`.

**Cost.** While the daemon does not read, the kernel holds a copy of the queued writes: up to 160 MiB for each device.

## An NBD server in front of an export was taken for the client

This entry describes 1.1.0. [The losses that it leaves open](../checks/losses-of-1.1.0.md) are fixed since, or are checked limits.

**Found by** a tester, which is a model.

**Symptom.** A resend through a restarted `qemu-nbd` or `qemu-storage-daemon`, or through nbdkit, replaced a newer write.

**Cause.** [The identification of peers](../decisions/resend-evidence.md) took every `qemu-*` program and every user of libnbd for the final client. The first was a
regression. nbdkit also sends `NBD_CMD_DISC` when it has lost its client.

**Fix.** The exit of a server and its read of a reply confirm nothing. A planned restart no longer restores an earlier release's trust in a proxy.

A read on the session of a write had also been taken to show that the reader has that write's reply. With `shared=true`, nbdkit has one session for all clients.
Such a read now counts as one by another client, unless nbdkit ends the session with `NBD_CMD_DISC`.
Another tester showed two regressions of the first version. A planned restart lost that distinction, which the session now saves. And `nbdkit --run` often exits without
`NBD_CMD_DISC`, so the rule now applies only with `shared=` on the command line.

**Test.** `test_kill_of_an_nbd_server_confirms_nothing` and its neighbours in `tests/cluster/test_resend_evidence.py`, and `test_resends_through_nbdkit.py`.

**Cost.** After a server is killed, a repeat of its last writes can fail.

**Not fixed.** A server that keeps its connection, or ends it properly, still hides the loss of its client. Two attempts passed their tests and were undone:

| Attempt | What a tester then found |
|---|---|
| Ignore the `NBD_CMD_DISC` of a server, and rename the next export | Successive `qemu-img` runs got `EIO`, and so did a libnbd program with an unrelated listener. A read-only run cost the export its name. |
| List the sockets of `qemu-nbd` before each write, and abandon its last 512 requests when one has gone | The same errors for TCP clients, and for a live writer when a reader left. Five times the CPU per write. It missed a half-open client and a crash of the daemon. |

### Why no rule serves

A server forwards a write of A and receives the reply. Another client reads A and writes B. The server then forwards A again.

1. No fault: the first client had its reply and left. The second A is a new write, as when an image is restored, and must be applied.
2. The link behind the server dropped the reply. The second A is a resend, and applying it shows A, B, A.

NBD has no client identity, and the server uses its own cookies, so the daemon receives the same bytes at the same times. A remote client has no process to inspect,
and the server's sockets are equal too if the reply was lost after its TCP acknowledgement. So there is nothing more to record, and a wait adds nothing, because the client
waits for its reply in both. An error is right in the second history, and fails plain use in the first. The same holds for a proxy such as `socat`, whose client ends
without `NBD_CMD_DISC` in both. Each peer therefore has one of the two defects: wrong data behind QEMU's servers and unrecognized proxies, and the error behind nbdkit
and recognized ones.

nbdkit stays distrusted, because that error is the lesser bug: `test_successive_clients_of_nbdkit_can_restore_earlier_data` is an expected failure.
`test_resend_through_an_nbd_server_does_not_replace_a_newer_write` is an expected failure.

## An NBD connection after a resize got the old size

**Found by** a tester, which is a model.

**Symptom.** In a loop of resizes, 13 of 20 connections got the old size, and kept it.

**Cause.** The handshake used the node's cached size, and the manager sends a node at most ten updates a second.

**Fix.** The handshake asks the manager, for at most 0.5 s.

**Test.** `tests/cluster/test_nbd_resize.py`.

**Cost.** One round trip to the manager for each connection; concurrent ones share it.

## An nbdkit that exited during a planned restart confirmed a lost reply

**Found by** a tester, which is a model, on real processes.

**Symptom.** A client behind nbdkit missed a reply, and nbdkit was stopped during the restart. The client's resend through a new nbdkit replaced a newer write.

**Cause.** The next process saw only that the peer had exited, and the `NBD_CMD_DISC` of any peer other than nbdkit confirms all replies.

**Fix.** A peer that has exited, and that the previous process saved as a possible proxy, counts as nbdkit.

**Test.** `ResendTest.DisconnectOfAnNbdkitThatExitedDuringARestartConfirmsNoReply`.

**Cost.** The `NBD_CMD_DISC` of another proxy that exits during the restart confirms nothing either, so a repeated write can get `EIO`.
By reading, the same holds after two restarts for a device of `nbd-client` that has reused a cookie in between. Saving the kind of the peer would avoid both, but changes the saved state.

## An NVMe host of a replaced export made `detach` refuse

**Found by** a tester (a model). `attach` replaced a fenced export. The only host of the new export shut down, and `detach` was refused.

**Cause.** A regression of the [tracking of each host](front-end.md#detach-removed-a-mounted-nvme-device-whose-host-was-reconnecting). The replacement reset the saved record, but
kept the hosts in memory.

**Fix.** It clears both. The old hosts cannot reach the new export, which has another NQN.

**Test.** `test_nvme_host_of_a_replaced_export_does_not_prevent_a_detach`. **Cost.** None.

## Partly received requests had no memory limit

The manual stated this gap. A tester, a model, took a manager from 21 MiB to 1.5 GiB with 24 connections of one client credential,
each of which sent most of a large message.

**Cause.** The totals of a server covered only running requests and unsent replies.

**Fix.** A manager and each data port of a target keep a separate total of partly received requests. Above 512 MiB they close the
connection with the oldest one. A correct peer completes a request in milliseconds, so it is rarely the oldest, and it resends anyway.
A connection that an overloaded target does not read is not counted, so that a flood closes nobody.

**Rejected.** Pausing above the limit would let one client hold back the targets' registrations. Closing the largest request would let
many small ones displace a registration.

**On nodes.** Closing an NBD connection fails valid IO, and 17 clients with writes of 32 MiB reach the limit in ordinary use. So a write above 256 KiB
reserves its announced size, and its connection waits in order until that fits in 512 MiB. While one waits, a holder that sends nothing for 5 s is closed.
See `tests/cluster/test_node_memory_limits.py`.

**Cost.** One comparison per request on a target.

**Tests.** `test_partial_control_messages_hold_bounded_memory` and `ConnectionBudgetTest.ClosesTheOldestPartialRequestAboveTheirLimit`.
No test fills a target's total.

## A pause of the daemon shortened the timeout of a resend

**Found by** the simulator ([seed 7100083198](../checks/failing-seeds.md)).

**Symptom.** A resent NBD write to an unavailable group failed after 5.6 s of the daemon's running time.

**Cause.** The transmissions of a request share one timeout, and their durations included pauses. So did the deadline of a request that waits behind a resend.

**Fix.** Both use the client's running time.

**Test.** `test_pause_of_the_daemon_does_not_count_towards_the_timeout_that_resends_share`. The seed was not replayed, because the code has changed.

**Cost.** Two virtual calls for each request.

## A peer that ended during a planned restart lost its identity

**Found by** a tester, which is a model, on real processes.

**Symptom.** `socat` was killed during the restart, with a write of its client in it. After a detach and another node's write, the next export had the same name,
and the old write replaced the newer one. A direct client that exited then left records, which failed equal writes until a detach.

**Cause.** The next process identified each peer anew, and found only that it had exited.

**Fix.** The saved session already tells whether the peer may be a proxy. If such a peer cannot be identified again, the loss of its connection counts as an interruption.
The records of an exited direct client now go before its session is restored, because an export [yields before its save](front-end.md#a-planned-restart-fenced-400-shared-exports).

**Test.** `test_client_of_a_proxy_that_ends_during_a_restart_reaches_no_later_writable_export` and `test_write_of_a_program_that_exits_during_a_restart_can_be_repeated`.

**Cost.** A client that was never identified, and ends without `NBD_CMD_DISC` after a restart, gives the next export a new name.
A restart no longer hides [the defect of forked clients](front-end.md#the-exit-of-a-parent-confirmed-the-writes-of-its-forked-child).

**A lead**, from reading: a relay that loses one of its two processes can count as a direct client. [Another lead](front-end.md#an-nbdkit-that-exited-during-a-planned-restart-confirmed-a-lost-reply) was a bug.

**Still open**, with no test. A direct client that exits during its identification, just after the restart, still leaves the false `EIO`. The tester's script shows it on real processes.

## Writes in a host's queue survived a preemption

### Symptom

A tester, which is a model, found it. A paused NVMe host had 100 writes in flight. After Preempt and Abort and the
release, 96 replaced the new holder's data.

### Cause

The daemon aborted only the bytes in its receive buffer. It took the commands behind them for new ones. The simulator
missed this, because its requests begin when the daemon reads them.

### Fix

The manager marks the attachments of a preempted node until that node registers again. An export with the mark refuses
all writes (F7).

### Rejected

No byte count, delay or empty socket separates old commands from new ones, because the host may be paused.

### Test

`tests/cluster/test_reservations.py`: `test_preempted_export_refuses_writes_until_it_registers` and
`test_export_that_reaches_no_manager_learns_its_preemption`. The simulator checks the rule in `check_preempted_export`.

### Cost

It is stricter than NVMe, where an unregistered host may write once no reservation exists. One optional field.

## A plain Preempt missed a registrant's queued write

### Symptom

A tester, which is a model, found it. The queued write of a registrant that did not hold the reservation landed after
its preemption and the release.

### Cause

Only an abort or a loss of write access raised the access generation, and that registrant had no access to lose.

### Fix

Every preemption raises the generation of the nodes that it unregisters.

### Test

`tests/cluster/test_reservations.py`: the cases with `PREEMPT` of
`test_preempted_export_refuses_writes_until_it_registers` and `test_submitted_write_does_not_outlast_a_preemption`.

### Cost

Preempt and Preempt and Abort no longer differ.

## Idle controller resets of a remote NVMe host failed its export

**Found by** a tester, which is a model.

**Symptom.** The export failed after 33 resets with nothing in flight, or after one that followed large deallocations.

**Cause.** Only a reused command id confirmed a remote host's completions, and Linux repeats one after 16 uses of its tag. So each lost queue left 128 commands, with one
record for each range, and the export failed at 65,536.

**Fix.** The daemon recognizes Linux by its command ids, and then takes a reused tag as evidence. A lost queue leaves only the last command of each tag. The limit is
now 1,048,576, twice what the full queues of a controller can hold. Evicting old records was rejected, because nothing shows that their resend is past.

**Test.** `test_reused_tag_of_a_linux_host_confirms_a_completion_through_a_proxy` in `tests/cluster/test_resend_evidence.py`.

**Cost.** About 200 MiB for an export at the limit. The records still accumulate: the tester's load now reaches the limit after about 8,000 resets, or 128 with its deallocations.

## One resuming export withheld the errors of failed NVMe exports

**Found by** a tester (a model). The host of a failed export had each reconnect closed without a completion, so it held its IO.

**Cause.** The server closed connections to every unknown subsystem until all exports had resumed.

**Fix.** It does so only for the subsystems that are still resuming.

**Test.** `ResumptionReservesControllerIdsAndLetsOnlyHostsOfResumingSubsystemsRetry`. **Cost.** None.

## A refused `drive remove` had already closed the drive

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** The command failed with "group 1 depends on drive", but had unlisted and closed that drive. The salvage that
  the error advised then lost nearly all blocks.
- **Cause:** The command line decided by itself that the drive was unused, and edited the configuration before it asked the
  manager.
- **Fix:** `release_drive`, which `drive replace` uses too, edits nothing while the manager's `dependent_group_count` is
  above 0. The error no longer advises a salvage.
- **Test:** `tests/cluster/test_needed_drives.py::test_refused_drive_removal_leaves_the_drive_in_service`.
- **Cost:** One optional field in the status.

## A refused `recover-metadata` disabled a healthy manager

### Symptom

A tester, which is a model, found it. The command was run for an unknown volume while a target was down. It was refused, and the
manager no longer led, also after a restart.

### Cause

The leader marked its metadata as stale before the recovery had checked anything.

### Fix

The request starts one term of recovery without a commit. The mark is written only after all checks have passed. After a refusal
the next term leads on the unchanged metadata.

### Test

`RefusedRecoveryOfUnknownVolumesKeepsTheMetadataInUse`.

### Cost

Failovers wait during that term, as before.

## A planned restart forgot that an export had refused a late resend

**Found by** a model that read the code. It suspected that a stale resend could land after the restart.

**Symptom.** No resend lands: the refusal depends only on the write records, which a restart keeps and the next export inherits. But the remedy that the
daemon logs did not work. After the refusal, a planned restart, a detach and an attach, the new export had the old name and records, and failed the same write again.

**Cause.** Only the memory of the daemon held the mark that gives the next export a new name. A crash was not affected, because it counts as an interruption of all clients.

**Fix.** The saved export has the mark in an optional field.

**Test.** `test_new_attach_ends_the_refusals_of_a_record_that_does_not_expire` in `tests/cluster/test_export_names.py`.

**Cost.** A restart from an earlier release still loses the mark. A second detach and attach then ends the refusals.

## A refused `target stop` changed the other targets

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** After a refused `target stop A B`, a draining A stayed out of service, or a drained drive of A took replicas
  again.
- **Cause:** The command line stopped one target at a time. Its only undo was a resume, which also ends drains and
  probation.
- **Fix:** The manager checks and changes all targets of a stop or drain in one step. A failed `--exec` command cancels only
  the stop.
- **Test:** `tests/cluster/test_planned_stop.py::test_refused_or_failed_stop_keeps_a_drain`.
- **Cost:** Two optional request fields. While an older manager leads, a refused command leaves the earlier targets changed.

## Another process's registration admitted the queued writes of a preempted export

**Found by** a tester (a model). A peer preempted a paused NVMe host. A second daemon of that node registered, the host resumed, and its
old writes replaced the peer's data.

**Cause.** Any successful reservation command of a node ended the preempted state (F7) of all its attachments.

**Fix.** Only a Register or Replace through the preempted attachment itself ends it. Another attachment knows nothing of that host's queue.

**Test.** `test_registration_of_another_attachment_does_not_admit_a_preempted_export`.

**Cost.** A preempted export without an NVMe front end cannot register, and so must be detached and attached again.

## An export that registered under an earlier leader stayed preempted

**Found by** a tester (a model), with managers of mixed releases. After the upgrade, all writes of a registered node conflicted.

**Cause.** An earlier release keeps the unknown field `is_preempted` at a registration.

**Fix.** A preemption appends a marker to the attachment's command keys, to which that release appends too. A new leader ends the preemption if a
key follows the marker and the node is registered. The registration alone would not do, because [another process](front-end.md#another-processs-registration-admitted-the-queued-writes-of-a-preempted-export) can have made it.

**Test.** `test_registration_under_an_earlier_leader_ends_the_preemption`. **Cost.** One pass over the attachments in each term.

## A relay with an output pipe was taken for the client

**Found by** a tester, which is a model.

**Symptom.** On a shared export, a resend replaced another node's write. It came through a relay with one process for each direction.

**Cause.** The daemon inspected only the process that had connected. That one had nothing but an output pipe, like `program | tee`, so its exit confirmed its writes.

**Fix.** Such a process cannot receive requests, so another one must send them on the same socket. The daemon now searches the process's session (as in `getsid`) for
those that share one of its sockets, and inspects them as one process. A pipe between them is thus no channel, and `tee` is not among them.
Only a program without libnbd that would count as a direct client is searched, once for each connection and outside the event loop.

| Rejected | Reason |
|---|---|
| Count the output pipe | `program \| tee` would get `EIO` with no fault. |
| Search without a time limit, or all sessions | With 450,000 descriptors, the search exceeded the 2 s after which any peer counts as a possible proxy. It now ends after 500 ms, and starts with the closest process ids. |

**Cost.** The first request of such a program waits for the search. Connection and first read took 7 ms in a session of its own, and 81 ms beside 10,000 descriptors, on a loaded machine.
If a process that shares its socket has an unrelated channel, the program must send `NBD_CMD_DISC` to a shared export, as if it had that channel itself.

**Not fixed.** The other process is missed if it is in another session, or has exited before the search. A relay whose input is a terminal, a file, shared memory or a pipe whose write end it also holds still
[looks like a client](front-end.md#an-nbd-server-in-front-of-an-export-was-taken-for-the-client). On an exclusive export, this relay's read of a reply still confirms it.

**Test.** `test_resend_through_a_relay_with_an_output_pipe_replaces_no_write` in `tests/cluster/test_forking_relay.py`. The same file has plain clients with an output pipe,
and a relay in two sessions as an expected failure.

## Repeated writes on a healthy shared export timed out

**Found by** a tester, which is a model.

**Symptom.** After a client had closed without `NBD_CMD_DISC`, the same large writes got `EIO` after 10 s, or took 20 s under an IOPS limit.

**Cause.** [The comparison of a resend](front-end.md#a-resend-replaced-the-write-of-a-node-that-attached-after-the-check) charged each block to the IOPS limit, and the timeout counted the wait behind
other comparisons.

**Fix.** Only the first block is charged. The timeout does not run while the export's comparisons make progress. Each step keeps its own timeout.

**Test.** `test_repeated_write_is_one_operation_of_the_iops_limit` and `ResendTest.QueueOfComparisonsThatMakesProgressDoesNotTimeOut`.

**Cost.** A repeated write is still several times slower than the first, and can take more than 10 s.

**Not fixed.** Both ways to end a deep queue have been built. With the timeout, valid writes on a healthy export failed; without it, they succeed late
(`KnownIssueOfComparisonQueue`). Only a faster comparison would meet both promises, which needs a compare-and-write of a range in the data protocol.

## A write just after the errors of a backlog failed on a healthy volume

**Found by** an intermittent failure of `test_requests_behind_the_limit_of_a_connection_share_one_timeout`, in 2 of 24 runs on a loaded machine.

**Symptom.** A client had the errors of all its large writes, and the cluster was healthy again. Its next write of 4 KiB got `EIO` within milliseconds.

**Cause.** For 100 ms after the input has run empty, a request [counts as part of the backlog](front-end.md#requests-behind-a-connections-limit-took-several-timeouts), of whose timeout only milliseconds remain.
The test sends its write after about 45 ms. By reading, the remainder was rounded up to 250 ms until [the first tick became shorter](client.md#a-client-with-a-timeout-below-250-ms-resent-for-ever).

**Fix.** Input below 32 KiB that follows an empty input gets a timeout of at least 2 s. A large write in those 100 ms still fails, because it cannot be told from that of a blocked sender.

**Test.** `NbdTest.OnlyASmallRequestAfterABacklogGetsATimeoutOfItsOwn`. The cluster test is unchanged.

**Cost.** A small request that really waited in its client can take 12 s instead of 10 s.
A tester, which is a model, found that 384 MiB of reads in those 100 ms fail in batches, the last after 12.5 s. They used to fail at once.
That is open, with no attempt: `KnownIssueOfDeepQueue.LargeReadsJustAfterABacklogShareOneTimeout` is expected to fail.

## A request during a planned restart took two timeouts

**Found by** a model that reviewed the simulator's exemptions.

**Symptom.** A request arrived while a planned restart waited for IO to an unavailable volume, and failed after 19.8 s.

**Cause.** Its timeout started in the next process.

**Fix.** During the drain, the daemon samples the held input of each connection and ublk queue, and probes each group. The next process deducts a request's wait
from its timeout, in full as far as one of its own groups did not answer. Any other request keeps 5 s: a full deduction would fail the IO of every healthy
export, because the drain for one unavailable volume takes a whole timeout.

A tester, also a model, showed that large writes behind a full socket still took two timeouts. The NBD requests that follow a partly held large one within 1 s now get its wait.

**Test.** `tests/cluster/test_held_requests.py`, and `tests/guest/test_device_stalls.py` for ublk. The simulator's G5 now counts the last 4.75 s of each drain.

**Cost.** One probe of each group every 250 ms of a longer drain. Three optional fields of the state that passes to the next process. A new request in that second can fail early:
it keeps only 5 s, or less if its group was unavailable. The simulator showed this in seeds 21500108303, 21500146223 and 21500149017 (`--destroy-data`). They pass without the rule,
but large writes then take two timeouts again. The rule [has since been narrowed](new-request-inherited-the-wait-of-a-held-write.md).

**Not fixed.** A request can take 5 s more than the drain if its own group fails only at the end of a long one. Any other request that waits in its client
has no known arrival time. The next process's wait for a manager does not count either. The simulator omits those times.

## A resend replaced a write that was made beside a read-only export

**Found by** a tester, which is a model.

**Symptom.** A node left a write A unconfirmed and attached the volume read-only. Another node read A and wrote B. After the first node
attached exclusively again, the resend of A replaced B.

**Cause.** `Export::get_foreign_flags` took every export that is not shared for an exclusive one, whose other attachments can only read.

**Fix.** Another attachment beside a read-only export counts as a writer.

**Test.** `test_resend_does_not_replace_a_write_beside_a_read_only_export` in `tests/cluster/test_resend_checks.py`.

**Cost.** A second reader beside a read-only export counts as a writer too, so such a resend is compared and not applied.

## A resend replaced the write of a node whose fence was incomplete

**Found by** a tester, which is a model.

**Symptom.** While the fence of a second node waited, the first wrote A, and the second read it and wrote B. A later resend of A replaced B.

**Cause.** The manager stops counting an attachment when its fence starts, so the first node took itself for the only one.

**Fix.** The state for the only attachment counts one more until the fence of the last removal is complete.

**Test.** `test_resend_does_not_replace_the_write_of_a_node_whose_fence_is_incomplete` in `tests/cluster/test_resend_checks.py`.

**Cost.** A node that receives such a state counts the other attachment until the volume's next change, as it does after any detach.

## A resend replaced the write of a node that attached after the check

**Found by** a tester, which is a model.

**Symptom.** The only node of a shared volume resent A. While the resend waited for a limit, another node attached, read A and wrote B. The resend then restored
A.

**Cause.** The export asked the manager for other attachments, and then wrote unconditionally at any later time.

**Fix.** A shared export first makes a compare-and-write of each block with the resend's own data. A block that has the data needs no more. In a block that
lacks it, the lock has stopped the original (T6), so no later node can see the original there. The export then asks the manager again, and writes those blocks. A block that an overwrite has left with some sectors of the original is written only if it is unchanged.

A second query alone has the same race. Failing every differing resend would fail a lone fio that repeats a pattern.

The comparison made a repeated discard of 1 GiB take seconds. The whole blocks of a discard therefore take their token and grant counts first, and are sent
only after the manager has answered. Data has too many chunks to wait for a query in each.

**Test.** `test_resend_does_not_replace_the_write_of_a_node_that_attaches_after_its_check` in `tests/cluster/test_resend_checks.py`.
The simulator fails within 80 seeds with `--disable-rule f5_shared_resend --faults resend_attach`.

**Cost.** A resend of data on a lone shared export takes a lock for each block, as it did beside other nodes.

## Safe resends timed out behind each other

**Found by** three testers, which are models: through NBD, through NVMe/TCP, and as an intermittent failure of
`tests/guest/test_ublk_recovery.py`.

**Symptom.** After a daemon crash or a lost connection, resends that overlapped nothing failed after 9.75 s on a healthy cluster, as did reads behind them.

**Cause.** Each resend ran alone on its export and made its own query of the manager, and each query is a metadata commit.

The guest test is the same bug. At 7ba0b0d it failed with 100 ms added to each sync of the manager: writes to many sectors failed together, no refusal
was logged, and the manager had made 120 commits. Its form from before 59f06eb failed in the same way on a busy machine, with no added delay.
With the fix, that form still failed at its 20th crash, for the reason that 59f06eb gave: a logged refusal at sector 0, which the test had read while
fio had two writes to it in flight. So it was not restored.

**Fix.** A resend excludes only the IO that overlaps it. One query runs at a time, and its answer serves every resend that had started before it was
sent. A resend now waits 1.5 s, not 0.5 s, for an answer that does not decide its result, because without that answer its original
can fail a later write.

**Test.** `test_deep_queue_of_resends_succeeds_with_slow_metadata_commits` in `tests/cluster/test_resend_checks.py`.

**Cost.** While a resend is in progress, each request is also entered in an index by range. At the start of a manager outage, IO that overlaps a resend
can wait 5 s, not 0.5 s. Resends that overlap each other still take one query each.

## One device's pending resize blocked the detach of others

**Found by** a tester (a model), with a throttled `nbd-device` on Linux 6.12.

**Cause.** All exports shared one scope of resize tasks, and a removal waited for all of it.

**Fix.** Each export has its own.

**Test.** `test_pending_resize_of_one_device_does_not_delay_the_detach_of_another`. **Cost.** None.

## A planned restart beside a failed nbd-device deadlocked the node

**Found by** a tester (a model). A program kept writing to a fenced `nbd-device`. After `daemon restart`, every NBD device hung, and
SIGKILL did not end the daemon.

**Cause.** The new process disconnected the device while its inherited socket was open and unread. The driver's sender was blocked on
that socket, and the disconnect waited for it with the lock of all generic netlink commands.

**Fix.** An export closes its inherited sockets before it removes its device. That also covers SIGTERM during a resume.

**Test.** `test_restart_beside_a_failed_nbd_device_keeps_the_others_working`. **Cost.** None.

## A daemon restart during a partial outage failed the IO of available groups

**Found by** a tester (a model). Both mirrors of one group were paused, or three of five targets that held nothing of the volume. IO to an
available group worked until `daemon restart`, and then failed with EIO after 10 s.

**Cause.** A resumed writable attachment started no IO until the fence of its predecessor was reported (F1). That needs every group of the
volume and a majority of the voters (M1). Since [that wait has a timeout](front-end.md#after-a-daemon-restart-io-had-no-timeout), all IO failed, which was a regression.

**Fix.** The manager tells the resuming node which groups have completed the fence, and the node holds only the IO of the others. A group
also continues with the fence of a second restart while another group still blocks the first. A reservation report, which the check of a resend
uses, no longer waits for a fence that only resumes an attachment. Planned restarts and crashes take the same path.

A group needs no vote for this. The votes keep restored metadata from reviving an attachment whose fence was reported. Here nothing is reported
to a user, and each replica of the group stores the revision before it confirms the fence. Metadata from before the resume can serve that group
only through those replicas, which prove it stale. The model is unchanged, because its fence already is that of one group.

| Rejected | Reason |
|---|---|
| Wait without a timeout | IO to an unavailable volume hangs again. |
| Refuse the restart | It covers neither a crash nor an outage that starts after the check. |
| Skip the wait, even only for reads | A write of the old attachment can take effect after the new one has read the block. |
| Hand the attachment over to the new process | It does not cover a crash. |

**Tests.** `test_restarts_fail_no_io_of_an_available_group` has both triggers and both kinds of restart. `tests/unit/client/resume_test.cpp`
checks what must still wait. The history checks of the simulator missed a node that used a group too early, in 3,541 seeds. Its new
`ResumeAudit` finds that within 111.

**Cost.** One optional field and reply. The IO path has as many branches as before. Under a manager of an earlier release, the resume waits for the whole volume.

## `daemon restart` waited for a daemon that had exited

**Found by** a tester (a model). The daemon got SIGTERM during the restart's check of the managers, and the command did not return.

**Cause.** The daemon approved the restart and then stopped. The command polled the control socket for 120 s.

**Fix.** The command watches the daemon's process, which a restart keeps, and fails when it exits. That also covers a new program that
exits at its start. A command outside the daemon's PID namespace still waits for the timeout.

**Test.** `test_restart_reports_a_daemon_that_stops_during_the_check`. **Cost.** None.

## A planned restart fenced 400 shared exports

**Found by** a tester, which is a model, on real processes.

**Symptom.** On a loaded machine, `daemon restart` stalled IO for 0.1 s with 30 shared exports, 4.4 s with 250, and 24 s with 400, which were all fenced.

**Cause.** Each resumed export saved the whole daemon state twice, on the event loop. After a planned restart, that state also has the write records of every export that has not resumed yet.

**Fix.** An export yields once before its save, and all that waited share the next one. It still serves only after its new attachment id is saved.
The second save remains for an export that has failed, where it is shared too, and for a new device index.

| 400 shared NBD exports, on a loaded machine | Before | After |
|---|---|---|
| State on tmpfs, three restarts | 12.5 to 14.2 s | 0.6 s |
| State on disk | 26 s, all fenced (one restart) | 0.7 to 0.9 s |

**Wrong guess.** The first version skipped the second save if the device index was unchanged. A recreated device can get its old index, after another export's save has omitted it.

**Test.** `ExportResumptionTest` counts the saves, 80 for 40 exports without the fix, and compares the saved record of each serving export.

**Cost.** One iteration of the event loop for each resume. A stop still saves once for each export, which took up to 5 s for 400 on disk.

## A planned restart ended the daemon with over 2 GiB of partly received writes

**Found by** a tester, which is a model.

**Symptom.** With 68 connections inside a write of 32 MiB, the daemon exited after its drain.

**Cause.** All unread input was in one Protocol Buffers message, which has at most 2 GiB.

**Fix.** Above 1 GiB, the input of each connection is a message of its own, in a second memory file.

**Test.** `tests/cluster/test_restart_input.py`.

**Cost.** None.

## A planned restart accepted a configuration that no manager accepts

**Found by** a tester (a model). With a malformed `source_address`, IO hung. With a revoked credential, the exports failed.

**Cause.** The check only loaded the files.

**Fix.** The old process connects with the new configuration and needs a leader's answer to a request that changes nothing. It serves IO meanwhile.
The first version used the daemon's event loop and 5 s, and refused a valid restart in an overloaded guest.

**Test.** `test_restart_is_refused_if_no_manager_accepts_the_configuration`. **Cost.** No planned restart during a manager outage.

## A manager at its request limit failed a resuming export

**Found by** a tester (a model), by reading.

**Cause.** The node took `BUSY` as the refusal of its resume, which ends the export.

**Fix.** It retries, as it does for an unavailable manager. A refused detach had left its attachment for the life of the node, and is now repeated too.

**Test.** `WaitsForAManagerThatIsAtItsRequestLimit` and `DetachThatTheRequestLimitRefusesIsRepeated`. **Cost.** None.

## A second writer's refused write failed reads, and no detach reverted it

**Found by** a tester, which is a model. On a full drive, one writer got "no space" and detached, and so did the next. Reads of the second write's
blocks failed with "no space", beside that writer and after each further detach.

**Cause.** The repair of a fence ran beside the revert (F8), so it still reported "no space", and the volume stayed listed as unrepaired. That disables C6.
A fence of a listed volume started no epoch, and F8 skips the writes of the active one.

**Fix.** In a group of two replicas, each fence of a writer that lacks space starts an epoch, and repairs twice in it. If the second repair fits, the
volume leaves the list.

**Test.** `test_refused_write_of_a_second_writer_is_readable_and_is_reverted_too`.

**Cost.** Such a fence takes three repairs and one or two epoch changes, and needs a majority of the voters even if the volume was listed already.

## The reload from 1.0.0 removed a working shared ublk device

**Found by** a tester (a model). Another node had once reserved the volume. The reload then failed the export.

**Cause.** Version 1 of the state lacks the access generation. Read as 0, any earlier abort looked like one during the restart.

**Fix.** The two cannot be told apart, so the device stays and only the writes that the kernel holds fail. ublk does not mark them. The queue therefore
aborts all writes until a freeze of the block queue has returned, which waits for every earlier request.

**Test.** `test_upgrade_keeps_a_shared_ublk_device_whose_volume_was_once_reserved`.

**Cost.** On such a volume, writes during that one reload get a reservation conflict.

## socat 1.8 was not recognized as a proxy

**Found by** a tester, which is a model, on real processes.

**Symptom.** A reply was lost behind `socat - UNIX-CONNECT:SOCKET` on an exclusive export. The resend replaced newer data: reads returned A, B, A.

**Cause.** The daemon knows socat by the name of its executable, which is `socat1` since version 1.8. Without a listener, it counted as a client.

**Fix.** Both names count.

**Test.** `test_resend_through_socat_without_a_listener_replaces_no_write` runs a renamed copy of the installed version.

**Cost.** None.

## A reused NBD device had the partitions of its previous volume

**Found by** a tester, which is a model.

**Symptom.** On a node without udev, the first write to `/dev/nbd0p2` of a new `nbd-device` landed at the offset of the previous volume's partition, inside another one.

**Cause.** Linux keeps the partitions of a disconnected NBD device, and reads the table again only when the whole device is opened. udev does that at once.

**Fix.** Before it connects a device, the daemon opens the disconnected ones that have partitions, which removes them with no IO. If the new device still has some, because it
was released in between, the daemon opens it before the attach returns. At first it did only that, and a tester showed that the attach of an unavailable volume then took over 45 s.

**Test.** `test_reused_nbd_device_has_no_partition_of_its_previous_volume` and its neighbour in `tests/guest/test_device_isolation.py`.

**Cost.** In the second case, the attach waits for the reads of the table, and for their timeouts if the volume is unavailable.

Another tester, also a model, showed that a crash before that open left the old partitions on the resumed device. The index is now saved only after the open, and a daemon
that [finds the device without it](front-end.md#a-crash-during-an-attach-left-an-nbd-device-without-a-daemon) opens it too.

## A stalled NVMe host held all exports for 15 s of a planned restart

**Found by** a tester, which is a model, as a lead. It was then reproduced on real processes.

**Symptom.** An NVMe host sent a write and did not answer the R2T. During `daemon restart`, a write to another export succeeded only after 15.1 s.

**Cause.** The drain holds the new requests of all connections, and waits 15 s for one that is in the middle of a request or reply.

**Not fixed.** A shorter wait would close the connections of clients that are only paused, which fails a shared NBD export and loses the requests of a client that does not reconnect.
Passing a partial transfer to the next process needs a new state format.

**Test.** `test_request_beside_a_stalled_nvme_host_ends_within_its_timeout` is expected to fail.

## A start that was killed early made the next one delete the write records

**Found by** a tester (a model). `serve` was killed while it waited for its second volume. After the next start, a resend replaced
another node's write.

**Cause.** The socket did not exist yet, and its absence was taken for the operator's statement that all clients had stopped.

**Fix.** The records are deleted only if the state names a socket file that the daemon had created.

**Test.** `test_start_that_is_killed_before_it_listens_deletes_no_write_record`.
The tester's script now stops in its set-up, which asserts that the socket file is absent: its client is interrupted, so the file stays.

**Cost.** None.

## A start with a mistyped socket path lifted the name restrictions

**Found by** a tester (a model). After a fence and one failed start with a wrong `--nbd`, the replacement export had the old name, and
the fenced QEMU wrote to it.

**Cause.** The daemon took the absence of the new path for the operator's removal of the saved one.

**Fix.** Only the absence of the saved path counts, and only if the daemon had recorded the file's identity. A start on another path
is refused while the saved socket exists, because the removal of the second socket would lift the limits of the first. The same
mistake was in two more places: a start that failed after it had opened the listener removed the file itself, and so did a crash
while a planned restart replaced it.

**Test.** `test_start_with_another_socket_path_lifts_no_restriction`.

**Cost.** To move the socket after a crash, the operator must remove the old one.

## A stop during a resumption left the export's name unrestricted

**Found by** a tester, which is a model, on real processes.

**Symptom.** SIGTERM arrived as an export resumed after a planned restart, and the daemon closed a connection with a write unanswered.
The next export had the same name, so the client's resend replaced a write that another node had made in between.

**Cause.** The export existed, but its connections were still held. The detach closed those without recording a loss, and took the export for one without clients.
[Sharing the saves](front-end.md#a-planned-restart-fenced-400-shared-exports) had made every resumption pass through that state. Before, it took a failing save or a kernel device.

**Fix.** Closing a held NBD connection counts as an interruption of its client.

**Test.** `ExportResumptionTest.StopBeforeAConnectionResumesRestrictsTheExportName`.

**Cost.** None: a stop just before or after that state also gives the next export a new name.

## SIGTERM reported a detach without a fence

**Found by** a tester (a model). A daemon that was cut off and resuming logged "detached volume" and exited 0. A write landed afterwards.

**Cause.** A stop skipped the detach of an export without an attachment, and kept the status of success.

**Fix.** It asks for the fence, and exits 1 if no manager confirms it within 5 s.

**Test.** `test_stop_without_a_manager_reports_no_detach`. **Cost.** Such a stop takes up to 5 s.

## A submitted write landed after a preemption

### Symptom

A tester, which is a model, found it. `twinblock_submit` accepted a write, the process was paused, and the write
replaced the data of the node that had preempted it.

### Cause

The event loop bound the write to the access generation when it started it, which could be after it had read the
preemption from the manager.

### Fix

The caller's thread records the generation, and the loop refuses the write if it has changed. A write that is accepted
while the node is known to be preempted and excluded fails too, so that it cannot wait for the release.

### Test

`tests/cluster/test_reservations.py`: `test_submitted_write_does_not_outlast_a_preemption`.

### Cost

One atomic load and one comparison for each request.

## Swap on an export hangs the daemon

**Found by** a model, by reasoning, and shown in a Linux 6.12 guest.

**Symptom.** With swap on an `nbd-device`, a reclaim of the daemon's memory stopped all reads of the device.

**Cause.** The daemon needs its own swapped pages to serve their swap-in.

**Not fixed.** Locking its memory was not tried. The daemon and its sockets would still allocate memory for each write, and with a limit on locked memory
allocations would fail in plain use.

**Test.** `test_export_that_holds_swap_serves_after_memory_reclaim`, which is expected to fail.

## A planned restart let an old process escape a takeover

### Symptom

A tester, which is a model, found it. A daemon that restarted after its successor had attached was not fenced by the
successor's takeover, and could fence the successor.

### Cause

The attachment id served as the age, and a resumed attachment gets a new id. The resume also dropped the lost keys.

### Fix

A resumed attachment keeps the id of the first attachment in its chain, its lost keys and its preemption.

### Test

`tests/cluster/test_reservations.py`: `test_takeover_fences_an_old_process_after_its_planned_restart`.

### Cost

One optional field in the attachment record.

## A throttled ublk device stalled all volumes in a planned restart

**Found by** a tester, which is a model.

**Symptom.** With 40 MiB in flight at 1 MiB/s, a planned restart delayed a read of another volume for 38 s.

**Cause.** The drain of a ublk queue had no deadline.

**Fix.** It cancels the requests once only those that wait for the limit remain. They have sent nothing, and the driver reissues them to the next process.

**Test.** `test_throttled_requests_do_not_delay_a_planned_restart` in `tests/guest/test_device_connections.py`.

**Cost.** None.

## A crash during an attach left `/dev/ublkc0`

**Found by** a tester (a model), with a SIGKILL just after the daemon had added the device.

**Cause.** The next daemon looked only for a device that had been started.

**Fix.** It also deletes a device with the export's instance id that was added and not started.

**Test.** `test_crash_before_the_start_of_a_ublk_device_leaves_no_character_device`. **Cost.** None.

## A daemon crash under an idle file system failed later writes

**Found by** a tester, which is a model.

**Symptom.** ext4 on an exclusive `nbd-device` or NVMe export was idle for 3 s when the daemon was killed. Later a bitmap returned to its earlier content, that
write got `EIO`, and the journal aborted.

**Cause.** The socket was polled for delivery only after a discard or an overwrite. Linux reuses no tag soon, so the last full queue of writes stayed
unconfirmed, and the crash abandoned it.

**Fix.** Every reply to a write schedules a poll, after 10 ms.

With that alone, ext4 on an `nbd-device` still failed. A reused cookie turned the polls off, as a guard against proxies, and Linux reuses one now
and then. That rule no longer applies to a peer that is known to be Linux or libnbd.

**Test.** `ResendTest.DeliveredWriteOfAnIdleClientDoesNotOutliveACrash`, and its counterpart in `tests/cluster/test_resend_evidence.py`.

**Cost.** At most 100 polls a second for each session that writes, of 3 to 8 system calls each. The writes of the last 10 ms before a crash can still fail a
later equal write; see [resend-evidence.md](../decisions/resend-evidence.md).

## Requests behind a connection's limit took several timeouts

**Found by** a tester, which is a model.

**Symptom.** With an unavailable volume and over 64 MiB outstanding, NBD and NVMe requests failed in batches after 10, 20, 29 and 39 s.

**Cause.** A timeout started when the request was read.

**Fix.** When a request times out on a connection that is at its limit, up to a full queue of the next requests counts as having waited since the connection
stopped reading. That ends when the input is empty, or has been for 1 s in all between large writes. Without that total, a tester saw by reading, a steady
writer got 500 errors after the volume had returned (`test_new_requests_do_not_share_the_timeout_of_a_backlog`).

Another tester's writer never let the input run empty, and got errors for 20 s after the outage. Now a request that is read more than 1 s after the timeout gets
the time since then as a timeout of its own, and at least 2 s once any write has succeeded (`test_steady_writer_gets_no_error_after_the_outage`). Ending the
backlog at that success was rejected: it may come from another group.

A deadline from the arrival was rejected. Writes wait in the client, where their arrival cannot be seen, and it would fail the queue of a slow but working
volume.

**Test.** `test_requests_behind_the_limit_of_a_connection_share_one_timeout` in `tests/cluster/test_request_timeouts.py`.

**Cost.** A request that joined such a backlog later fails with it, before its own 10 s, even if its group is available.

## A failed export served again after a crash

**Found by** a tester (a model), after an export had failed at its limit of write records.

**Cause.** A failure was saved only with the next change of the state.

**Fix.** The export reports its failure, and the registry saves it at once.

**Test.** `test_attach_without_a_manager_has_one_timeout_and_keeps_the_failed_export` checks the saved state. **Cost.** One save for each failure.

## A write of a closed connection replaced that of a client that had disconnected

**Found by** a tester, which is a model, on real processes.

**Symptom.** On an exclusive export, connection 1 sent A and closed while the daemon was not reading it. Connection 2 wrote B, got its reply and ended.
The daemon then applied A, in about half of 300 rounds with no fault.

**Cause.** The [check for a hang-up](front-end.md#the-write-of-a-closed-connection-replaced-a-later-one) was skipped on the only session of an export, also if another had come and gone.

**Fix.** It is skipped only while the export has never had a second session, and never for a session that a planned restart has restored.

**Test.** `ResendTest.WriteOfAClosedConnectionDoesNotReplaceThatOfAnEndedOne`.

**Cost.** One system call for each write of a socket client, once the export has had a second connection or a planned restart. It does not show in fio's 4 KiB writes over NBD.
In four alternating runs on tmpfs, depth 32 gave 49,700 to 53,800 IOPS against 47,000 to 48,900 at commit 7ba0b0d, and depth 1 gave 6,400 to 8,700 against 6,900 to 8,500.

## The write of a closed connection replaced a later one

**Found by** a tester, which is a model.

**Symptom.** A client sent A and closed its socket. Another connection or node then wrote B. B was acknowledged, and reads returned A.

**Cause.** The daemon started all buffered requests of a socket, and saw its end one loop later.

**Fix.** The client library asks a `WriteGuard` before each transmission of a write, after the write has its version and grant count. The front end then polls
the socket. If it is open, every write that begins after the close orders later. NBD stops at a hang-up only, because libnbd half-closes after `NBD_CMD_DISC`.

A check at the read of the request was rejected: the other node can write between it and the token. So were the cached poll events, which a pause outdates.

**Test.** `tests/cluster/test_closed_connections.py`. The simulator missed it, because a failed request ended only once the daemon had closed its
connection. It now ends with the close of a Unix socket, and `--disable-rule f4_open_connection --faults paused_disconnect` fails within 40 seeds.

**Cost.** One `poll` for each chunk of an NBD or NVMe write, except on the only session of an exclusive export. A TCP close that is still in the network cannot
be seen.

## Nine fio runs failed a shared export

**Found by** a tester, which is a model.

**Symptom.** After 129 fio jobs, a shared export failed for all its clients.

**Cause.** fio sends no `NBD_CMD_DISC`, and a shared export does not accept the read of a socket as evidence. Each job left 512 records that never expired, and
the export fails above 65,536.

**Fix.** At a close, the records whose replies were read from the socket are marked. They still apply. At the limit, the oldest of them are removed first.
Expiring all records by age was rejected, because a paused client can resend at any time.

**Test.** `test_clients_that_exit_without_a_disconnect_do_not_fail_the_export` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** The mark is a spare bit of the saved record.

At first the limit also removed the records of possible proxies, and all that an equal write had matched. A later review showed that either lets a resend through.
Now only a direct client's delivered records, and matched ones that can fail nothing, are removed (`ExportMayNotEvictTheRecordOfAPossibleProxy`,
`ExportFailsInsteadOfForgettingAWrite`). The others fail the export at [a higher limit](front-end.md#idle-controller-resets-of-a-remote-nvme-host-failed-its-export): after 2,048 connections through a proxy with 512 writes each.

### Errors with no fault

Another tester, also a model, got `EIO` on a shared export from successive jobs of one `fio --thread` process, and after an `nbdsh` with a piped standard input.
Only the exit of a direct client removed such records: fio had not exited, and the pipe made `nbdsh` a possible proxy. libnbd completes a request as it reads the
reply, so the close of a direct libnbd client now confirms the replies that it has read, and that pipe is ignored. Other programs may buffer a reply and drop it,
so their records stay. `tests/cluster/test_libnbd_clients.py` shows both cases.

**Not fixed.** A daemon that cannot inspect fio, as in a container, still fails those writes on a shared export. It cannot tell fio from a proxy that has dropped a reply,
[whose resend](front-end.md#an-nbd-server-in-front-of-an-export-was-taken-for-the-client) would replace another node's write. That case is an expected failure.

The first rule missed the same shell as `python3 -m nbd`, which a further tester noticed. The test now covers both commands.

## Discards fail after a pause and a planned restart

**Symptom.** The independent `failover` scenario failed in one of three runs: "successor-nbd did not resume unharmed".

**Reproduction.** Start exclusive NBD recorders, pause their daemons for 11 s, wait 2 s, send SIGUSR1, and keep the load running. In two such rounds, 64 of 80
exports failed requests. The inspected ones were discards, from just after the first restart, each logged as repeating "a write of a lost connection".

**Cause.** The recorder is a possible relay with several connections. A write counts as lost for each relayed connection that opened after it. A planned
restart did not save that order, and assumed that every later connection had opened after all unconfirmed writes of an earlier one. The pause had no part in it.
Wrong guesses: a timeout that counted the pause, and the saved peer kind.

**Fix.** The restart saves each session's number, and the count of opened sessions at each write.

**Test.** `test_concurrent_connections_of_a_relay_may_repeat_a_write_after_a_planned_restart`.
