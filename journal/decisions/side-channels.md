# Logs, DNS and peers that do not read

## The log

A full pipe on standard error stopped a manager inside `write`, and with it every failover. With the queue, the loss of a
target under a blocked log stalls writes for 0.02 s.

| Option | Result |
|---|---|
| `O_NONBLOCK` on standard error | Not built: other processes share the flag, and files ignore it. |
| spdlog's asynchronous logger | Not built: its thread does not survive `fork`, and its destructor joins a blocked thread. |
| A queue whose thread exists only while it has lines | Chosen. It costs one thread creation per burst. |

The rate limit is in the sink, so no call site can forget it. The sink sees only formatted text, hence two limits:
identical text, and text without the words that contain digits. The second burst is 200, so that one event on each of
160 targets is logged whole.

Wrong guess: that the sink was enough. Twenty revoked nodes still wrote 13 lines per second to the audit log. It now
limits only identical refusals without a command, so a flood cannot hide another principal. Both files had 3.1 lines per
second in the 10 s measured, which include part of the burst.

## Memory

Sixteen NBD clients that read nothing held about 100 MiB each. They now hold 215 MiB together.

An unconditional timeout was rejected: it would disconnect a suspended virtual machine, and fail its shared export, at no
gain. The timeout runs only above the soft limit. A single limit that pauses everyone was rejected too, because two
connections to an unavailable volume would stop the node. The manager pauses only at requests, so that a large update to a
target does not hide its heartbeats. Partly received requests are not counted: pausing them could deadlock, and they need a
reservation by their announced size.

## DNS

Each network keeps the last answer per host. Distributing numeric addresses through the manager would also cover first
connections, but breaks names that resolve differently on each machine. It was not built.

Instead the manager sends every shard the host names of all targets, and the shard resolves them in the background, one at a
time. A cluster with numeric addresses sends nothing. Before, the rebuild in `test_dns_outage.py` was still blocked after 20 s; the
whole test now takes 2 s. Nodes get no such list: 1,200 of them would each resolve 160 names, and use a few.
