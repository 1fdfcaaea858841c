# Restarting the node daemon under a kernel that retries

## Problem

Every kernel initiator keeps unanswered writes and sends them again. A restart must cause no IO error, yet
a retried write must never land after a fence, or a second time on a shared volume (F3).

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

A new NVMe controller waits for the commands of the closed ones. Evicting live controllers too was
considered and dropped: a host closes its old sockets first, and eviction lets one session end another.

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

The same reading found four more windows. None was observed, and none has a test:

| Window | Result |
|---|---|
| The quiesce work cancels all commands after it has released the mutex, and could find the next daemon's. | Narrowed: recovery starts 10 ms after the state is seen, not when the mutex is released. |
| A kill between the `mmap` of the descriptors and the fetches leaves the device bound to a dead address space. | Closed: the `mmap` comes last. |
| A kill during the partition scan in `START_DEV` leaves a worker waiting for a read, with the mutex held. | Open, and in the manual. Fetching without `CAP_SYS_ADMIN` would suppress the scan, and all partitions with it. |
| nbd freezes its queue for a resize. A kill then leaves requests that only a reconnect could complete, behind the same lock. | Narrowed: after a crash, the resize waits until the old requests have been resent. In the manual. |
