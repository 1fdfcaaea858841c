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

`serve NAME --nbd SOCKET` keeps no state. With state, a user who kills a shared `serve` and starts it again
would get a failed export, because a command line cannot show whether a person or a supervisor ran it.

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
