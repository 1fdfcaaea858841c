# Restarting the node daemon under a kernel that retries

## Problem

Every kernel initiator keeps unanswered writes and sends them again. A restart must cause no IO error, yet
a retried write must never land after a fence, or a second time on a shared volume (F3).

[resent-writes.md](resent-writes.md) replaces the decisions below on keep-alives, NBD export names and writes that apply twice.

## Planned restart

| Option | Result |
|---|---|
| Drain, close the sockets, exit; clients reconnect | Rejected on paper. fio, nbdfuse and nbdcopy do not reconnect. The NVMe host starts error recovery when it sees the FIN, and may cancel commands whose responses it has received but not processed, so an answered write can be replayed. Its default reconnect delay is 10 s. |
| A second process that holds the sockets | Not built: it cannot be upgraded without the same problem. |
| Drain, then exec with the sockets open (chosen) | The kernel sees a pause: 0.7 to 0.9 s from "restarting" to "resumed" in the emulated guest. Connection state is a few fields, plus unread bytes. |

Two details took thought:

- NVMe data for a started write can sit behind new commands in the stream, so a draining queue cannot stop
  reading. It sets new command capsules aside as bytes, and the next process parses them first.
- The "drained" flag travels only in a memfd. In the state file, a crash soon after a planned restart could
  pass for a planned one.

## Crash

The state file names the attachment, and the manager replaces it only if nobody has fenced it. A second crash
between the manager's commit and the file's update leaves an id that is fenced, so the export fails. That
is safe, and the window is one resume long.

## `serve NAME --nbd SOCKET`

At first this form kept no state, and the manual said not to restart it automatically. That default could corrupt
data: under a supervisor, QEMU with `reconnect-delay` would replay its queue over what another node had written. The
difficulty is that a command line does not show whether a person or a supervisor ran it.

| Option | Result |
|---|---|
| The instance id in the export name, as in the NQN | Rejected: `nbd+unix:///NAME` is the interface. |
| Refuse the process ids of earlier clients (`SO_PEERCRED`) | Rejected: it locks out a program that reconnects deliberately, and misses one behind a proxy. |
| The default state directory | Rejected: several of these processes run on one machine. |
| State beside the socket, valid while the stale socket exists (chosen) | An exclusive volume resumes. Otherwise `serve` exits, and removing the socket is the user's "attach again". |

What remains: a supervisor that deletes the socket, and a crash during a planned restart, when the socket is absent.

## NVMe responses that the host never processed

The first rule failed a shared export only if a write was executing when its connection closed. Reading
`nvme_cancel_request` and `nvme_retry_req` showed the gap. A daemon that is paused for 5 to 8 s is not fenced, but its
host's keep-alive expires. The daemon can then answer its writes into the closed socket before it sees the close, and
the host resends them 10 s after they landed. This was found by reading, not observed.

| When is a response known to be processed? | Result |
|---|---|
| 2 s after it was sent | Wrong if the host stalls too, as in a paused VM. |
| When TCP has acknowledged it | The host can cancel a command whose response is in its socket. |
| Never | Fails idle exports for no reason. |
| After two more Keep Alive commands, or a shutdown notification (chosen) | One counter per controller (`NvmeSharedWriteTest`). A host that closes without a shutdown just after a write fails a shared export. |

## After a fence and a new attach

Keeping the export failed is not enough: the NVMe host retries its connection for 10 minutes, and would
replay its queue into the user's new attachment. So each attach draws an instance id, which is part of the
subsystem NQN and marks the ublk and NBD devices. The cost is an NQN that scripts must read from `attach`
or from discovery.

## "A resent write may apply twice"

The manual listed this as a harmless limit of exclusive exports. It is harmless only if the first transmission cannot
land after the second has completed. Checking that for each front end found three bugs. Each test failed before its fix.

| Bug | Effect | Fix | Test |
|---|---|---|---|
| An NBD handshake did not wait for closed connections. | A write of a killed or reconnecting client replaced the next connection's acknowledged write. On a real cluster, a 0.3 s stall of the targets was enough. | The last reply of the handshake waits. | `WriteOfALostConnectionCannotOvertakeTheReconnectedClient`, `test_write_of_a_closed_connection_cannot_overtake_the_next_client` |
| NVMe waited only for connections whose close it had seen. | The same if the network dropped a remote host's resets. A shared export also accepted the resent writes. | The first IO queue of a controller closes the host's other controllers, and waits. | `WriteOfAHalfOpenConnectionCannotOvertakeTheReconnectedHost`, `FailsIfTheHostReconnectsBesideAHalfOpenConnection` |
| A planned restart that closed a busy NBD connection failed a shared export only for `nbd-device`. | QEMU would resend over another node's write. | It fails for any NBD connection that has written. | `SharedExportFailsIfARestartClosesAConnectionThatHasWritten` |

Waiting for closed connections is not enough for NBD: a connection at its request limit is not read, so its end is not
seen, and its unread writes run later. The handshake therefore polls for `POLLRDHUP`.

Closing a host's other controllers had been rejected earlier, on the guess that a host's close always arrives first,
and because one session could end another. Doing it at the first IO queue answers the second point: Linux rejects a duplicate
controller after Identify, before it has IO queues.

What remains is a write that takes effect twice between its submission and its completion. Only a second, concurrent write to
the same sector makes that visible.

| Option, none built | Why not |
|---|---|
| Recognize a resent write | No protocol marks it, and an equal new write must not be dropped. |
| Hold a write until overlapping ones are answered | The server cannot know that an NVMe host has processed an answer, and after a crash it cannot know which writes will return. |
| Fail exclusive exports too | Every daemon crash would then fail every file system, to protect programs that race with themselves. |

## What the drivers' source showed (Linux 6.12)

- nbd: with `NBD_ATTR_TIMEOUT` set, a slow request is resent while it is in progress. Without it, the
  requests of a dead socket are requeued only when the block layer's 30 s timer fires. The daemon configures
  the device itself, leaves the attribute unset and writes 2 s to `io_timeout`.
- ublk: if all tags are in use when the server exits, the device is quiesced only by that same timer. Older
  kernels also detect the end of a server by its thread's exit, so the event loop is not the main thread,
  which exec keeps.
- ublk could have had its own thread, at the price of two cross-thread wake-ups per IO. It has its own ring
  on the event loop's thread instead. Its speed is not measured: the host kernel has no ublk.

## The ublk deadlock

CI hung once: after SIGKILL, the next daemon's `START_USER_RECOVERY` waited for ever for `ub->mutex`. In
`drivers/block/ublk_drv.c` of 6.12.124, the quiesce work holds that mutex until no request is started. When io_uring
cancels the queue's commands, the driver requeues the requests that the server owns, once. It leaves those that are
still on their way to the server to the task work that delivers them, which requeues only if the thread has `PF_EXITING`.
So if cancellation runs before the thread has that flag, a request is delivered afterwards, and nothing ever requeues it.
The daemon caused that order in two ways:

| Path | Why cancellation came first | Fix |
|---|---|---|
| SIGKILL | The event loop polled the ublk ring's descriptor. io_uring tracks a request on a ring's file, and with one pending, `do_exit` cancels all of the thread's requests and runs its task work before it sets the flag. | Poll an epoll instance that contains the ring. It needs no extra system call, unlike an eventfd. |
| Planned restart | The ring was closed while its thread lived. The buffers were unmapped too, while the driver could still copy to them. | Leave both to exec. |

The resize in the failed test was irrelevant. The holder of the mutex is inferred from the source: it sleeps for 3 ms at
a time, so the hung-task report omits it. A loop of plain kills was the wrong reproduction, because the window is
microseconds. Stopping the daemon first keeps requests undelivered for as long as the test likes.

`tests/guest/test_ublk_recovery.py`, three devices under load, lengthened with `TWINBLOCK_RESTART_COUNT`:

| Restart | Before | After |
|---|---|---|
| SIGSTOP, a read, SIGKILL | Hung at restart 3 | No hang in 100 |
| Planned | Hung at restart 3 | No hang in 100 |
| SIGKILL | No hang in 58 | No hang in 60 |

The same reading found four more windows. None has a test in the suite:

| Window | Result |
|---|---|
| The quiesce work cancels all commands after it has released the mutex, and could find the next daemon's. | Narrowed: recovery starts 10 ms after the state is seen, not when the mutex is released. |
| A kill between the `mmap` of the descriptors and the fetches leaves the device bound to a dead address space. | Closed: the `mmap` comes last. |
| A kill during the partition scan in `START_DEV` leaves a worker waiting for a read, with the mutex held. | Open, and in the manual. Fetching without `CAP_SYS_ADMIN` would suppress the scan, and all partitions with it. |
| nbd freezes its queue for a resize. A kill then leaves requests that only a reconnect could complete, behind the same lock. | Narrowed: after a crash, the resize waits until the old requests have been resent. In the manual. |

The last two were later confirmed in a guest (6.12.124), each at the first attempt. A bandwidth limit on the volume stretches
the window to seconds.

| Steps | The thread that never exits |
|---|---|
| Limit 4K; `attach --frontend ublk`; SIGKILL once `/sys/block/ublkb0/inflight` shows a read | An io_uring worker in `bdev_release`, `truncate_inode_pages_range`, which waits for the page of the scan's read |
| Limit 256K; an 8 MiB direct write to an `nbd-device`; `volume resize`; SIGKILL | `nbd_genl_size_set`, `blk_mq_freeze_queue_wait` |

Both are worse than the reading suggested: the process keeps its files, so the next daemon finds the state directory locked.
[node-recovery.md](node-recovery.md) has the later fix. At first, no way around them was built:

| Idea | Why not |
|---|---|
| Suppress the scan, and rescan afterwards | The suppression is permanent, so `BLKRRPART` and with it the partitioning tools' reload would fail on every device. |
| Start with size 0, and grow | 6.12 cannot resize a ublk device. |
| Run the scan from a helper process | systemd kills it together with the daemon. |
| Resize nbd from a helper process | It would hang instead, holding the lock that a reconnect needs. |
| Resize nbd only when it is idle | The kernel admits requests until the freeze starts, and a busy device would never grow. |
