# The front ends in the simulator

## Problem

Release 1.0.0 passed a million seeds, yet lost acknowledged writes through NBD and NVMe/TCP on real processes. The simulator
stopped at the client library, and each of those faults lay between a host, its connection and the daemon's life cycle.

## Choices

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How much production code runs | All of `Daemon`, behind `DaemonPlatform` | Only `Export` and the connections: detach, resume and names would have been a copy in the test. A simulated `UringEnvironment`: it is a second run queue, which nothing wakes when the client library resumes a task. |
| Where the hosts run | On a process of their own; the daemon takes the client's | On the client's process: a crash or pause of the daemon would have hit the host too, which is the uninteresting case. |
| Transport | `HostConnection` | `Fabric`: its faults select process pairs and not connections, the wire monitor parses its bytes as the data protocol, and its streams cannot pass through a planned restart. |
| Workload | A host is an `Attachment`, so the recorder and the generator are unchanged | A second generator. |
| Fault schedule | Its own loop, beside the ordinary faults | More kinds in the ordinary list, which would do nothing in three runs of four. |

## What a host's record means

A host's own times are too strict in two cases that no server can handle.

- A command that is still in the network during Preempt and Abort, and arrives after the release, is a new command. So a request
  begins when the daemon reads it. For linearizability this is stricter than the host's time.
- A host that times out alone can fail a write that the daemon is about to read. So that failure counts once the daemon has closed
  the connection. When the daemon removes a kernel device it causes the failure itself, which then counts at once.

A request that the daemon never read is recorded as having no effect. Before that, one failing seed ran for over 90 s, probably
in the checker's search among the failed writes of disconnected hosts.

At first every request of a host counted for its first export for ever. After the fixes, 5 of 3,000 seeds then failed because an idle
QEMU reconnected after an ordinary detach and attach. That is required: a name works until its export fails. Such a host is now recorded under
the next export, unless the history, not the daemon, shows a fence that was reported while it was still connected. That condition found three
more faults. For one commit it ignored a fence during the detach, as concurrent with it; the daemon was fixed instead.

## Results on the code of release 1.0.0

Failing seeds of 1,000, with one fault kind each and no cluster fault:

| `--faults` | Failing | `--faults` | Failing |
|---|---|---|---|
| `host_stall` | 91 | `export_preempt` | 76 |
| `host_cut` | 199 | `daemon_stop` | 203 |
| `host_disconnect` | 209 | `daemon_restart` | 67 |
| `export_detach` | 416 | `daemon_crash` | 72 |
| `export_fence` | 358 | `socket_reuse` | 172 |

These counts predate the rule for an ordinary detach, so they overstate `export_detach`, `daemon_stop` and `host_disconnect`. There,
120, 92 and 147 seeds were not even linearizable.

## What it found in the first version of the fixes

| Fault | Share of seeds |
|---|---|
| A new discard failed because it resembled a write of a connection that had been lost long before. | 5 in 1,000 |
| Resends ran one at a time, each with a full IO timeout: a stall of 52 s. | 1.4 in 1,000 |
| A stop before the daemon had heard of its fence, or between two reconnects of the fenced client, left the NBD name usable. | Under 1 in 1,000 |
| A large resend removed the record of a small write within its range, whose own resend then replaced another node's write. | 1 in 8,000 |
| An old state directory still claimed a socket that another process had since created, and a client reached another volume. | 1 in 10,000 |
| Cancelled requests kept their share of an IOPS limit, so a host that timed out and resent never completed any. | 1 in 10,000 |
| The reply to a write that Preempt and Abort had failed was lost, and its resend succeeded after the release. | 2 in 15,000 |
| Each range of a deallocation had its own IO timeout: 15 s for three. | 1 in 9,000 |
| A write that waited behind a resend had no record, so after a lost connection it outlived a reservation. | 1 in 8,000 |
| `detach` of an export that could not resume succeeded before its fence was complete. | 1 in 8,000 |
| After a planned restart, a resend that was read before the close of its first connection was taken for a new write: A, B, A. | 1 in 15,000 |
| The client library acknowledged an aborted write as superseded. | 1 in 15,000 |
| An equal discard used up the record of an aborted one, which was then applied. | One seed |
| Each chunk of a write-zeroes had its own IO timeout. | One seed |
| A fenced read-only export left its NBD name writable, although a writer of the export before it had reconnected to it. | One seed |

The first row cannot be fixed completely; see [resent-writes.md](resent-writes.md).

## Wrong guesses

- The test initiators reuse the lowest free tag, and the daemon takes a reused tag as proof that a reply arrived. Linux puts a counter in its
  tags, so the first hosts gave more evidence than real ones.
- `f4_abort_on_failure` and `f3_socket_owner` changed none of 1,200 seeds when disabled. Other rules cover them, except for a kernel
  device and for a second state directory. With those simulated, 10 and 29 of 1,500 seeds fail.
- A draining daemon consumes NVMe commands but only saves their bytes. Counting those as read gave three false reservation violations.
  The next process does read the data of such a command, even while it drains too. Missing that gave a false G2 violation.
- G5 first seemed inapplicable to hosts, whose requests wait for reconnects. Subtracting only that time found the 52 s stall.
- A planned restart does not end when the daemon is ready: an export whose volume is unavailable resumes later, after 16 s in seed
  1013028576 at 2091dfe. G5 subtracts that time for that export alone, and the resumption must end. Closing its connections after 10 s
  was rejected, because the hosts would reconnect and wait as long.

## Sources and limits

The hosts follow `block/nbd.c` of QEMU, and `drivers/block/nbd.c` and `drivers/nvme/host/` of Linux. Not simulated: ublk, the netlink calls
of `nbd-device`, the signal handling of `serve`, merged adjacent writes, and a deleted volume whose name is reused under a connected host.
