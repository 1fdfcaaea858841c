# The cost of a change in the control plane

In release 1.0.0, one attach to a limited volume with 1,200 attachments sent 92 MiB, one revocation at 15,000 sent 154 MiB, 470 status
queries made heartbeats late, and 300 ms per etcd sync deposed the leader. Rejected options were argued from the code unless they have a
number. Times are from a shared, loaded machine.

## Volume states

| Receiver | Option | Verdict |
|---|---|---|
| Node | A delta against its last state | Needs a base for each node, because deltas are rate-limited and replies carry states too. |
| Node | Only its own attachments and a count | Chosen. No node used the others, or the registrants. |
| Target | Added and removed attachments, applied to the state in force | A target ignores a state whose version it has, and after a restore that version can have other content. A delta on top would keep a fenced attachment. |
| Target | A byte patch against the last state on the connection | Chosen. The target still applies whole states, so no protocol rule changes, and a checksum covers the result. |
| Store | One key for each attachment | A commit can stop after any mutation, and a reservation changes many attachments at once. |
| Store | A chain of patches | Fewest bytes, but each compaction erases hundreds of keys, in several transactions. |
| Store | One cumulative patch; a new base once the patches have cost its size | Chosen. Each write is one atomic mutation, of about sqrt(2 × record × change) bytes at worst. |

Byte patches also cover the idempotency keys, the former nodes and the extents, with no code for each field. zstd with a prefix would do the
same, but adds a dependency to the client library for 40 lines. The CPU time of an attach is still linear in the attachments.

Nodes of release 1.0.0 divide the limit by the length of the list, so they get empty records: 2.9 MiB for 1,200 of them.

## Shares of a limit

Enforcing limits at the targets would cost every request and needs a division among groups. So nodes report when an attachment becomes
idle or active, and the manager sends each its divisor. Waiting IO must be rescheduled when that changes: with 1,200 attachments and 1,000 IOPS, a queue
of 128 would otherwise be spread over 150 s. A lightly used attachment still takes a whole share.

## Revocations

Deltas alone would still send the whole list to every node at each failover, 660 MB for 55,000 and 1,200 nodes. The list therefore has one
order in all terms, and a peer registers with the length and hash of its prefix. Buckets by serial number would need a digest for each.

## Queries

A cached status would be stale just after a command, which scripts and tests rely on. A budget of CPU time cannot be tested on virtual time.
So the budget counts reply bytes. The health query is a flag of the status request, so a manager of release 1.0.0 answers it too.

## Slow etcd

At 300 ms per sync a write takes 700 ms, and each heartbeat timed out after 500 ms although it was applied. Longer fixed timeouts would slow
every takeover. The leader now measures the latency and publishes it in the heartbeat.

| Attempt | 300 ms per sync | 1 s per sync, with an election timeout of 5 s in etcd |
|---|---|---|
| The timeout grows during failures | Stall of 1.7 s | Not run |
| After a timeout, a local read shows whether the heartbeat was applied | 1.3 s | Deposed. The guess that local reads do not wait for a sync was wrong. |
| That read may use most of the remaining time (chosen) | 1.4 s | 5.6 s, and the leader stays |

With the manual's election timeout of 500 ms, 450 ms per sync gives a stall of 2.1 s. At 1 s, etcd's own leader steps down and ten
terms pass in 17 s before the next one, which no client can help.

## Endurance run

Its first version compared the speed before and after, and measured 165,000 and 68,000 IOPS while other jobs loaded the machine. It now alternates
between the used cluster and a new one. At 1% of its size the medians were 147,000 and 83,000, with single runs from 57,000 to 164,000: only a quiet machine can decide.
