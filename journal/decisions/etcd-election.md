# Leader election and commits on etcd

## Problem

A standby must lead within 2 s of the leader's death or freeze, so that a target failure at the same moment still
stalls IO for under 5 s. A deposed leader must change nothing. No consensus code may be written.

## Options

| Option | Takeover | Verdict |
|---|---|---|
| etcd lease and election API | At least 2 s: etcd raises a lease's lifetime to 1.5 election timeouts, rounded up to seconds, and renews all leases when its own leader changes. | Not built: its minimum is the goal. |
| Heartbeat key, and a takeover conditional on its revision | 1.1 to 1.3 s | Chosen. It costs five small etcd writes a second. |

Measured with `cluster up --managers 3` on tmpfs, on a busy 32-core machine, from the fault until a standby's
`/leader` answers 200. Five runs each:

| Fault of the leader | Seconds |
|---|---|
| SIGKILL | 1.13 to 1.26 |
| SIGSTOP | 1.12 to 1.29 |
| All packets dropped | 1.14 to 1.28 |

These runs had a takeover delay of 1.2 s. It is now 1 s; see `journal/decisions/leader-failover.md`.

## Losing a manager and an etcd member together

The first version took 6.9 s on ten machines when the leader's server, with its etcd member, was partitioned. The
tests above had failed managers and members separately. `tests/cluster/test_etcd_failures.py` freezes both, and times
the next commit:

| Version | First endpoint frozen | etcd's leader frozen |
|---|---|---|
| First (one run) | 6.8 s | 2.5 s |
| Current, etcd's default timings (6 runs) | 1.1 to 2.0 s | 1.2 to 2.0 s |
| Current, election timeout 500 ms (5 runs) | 1.2 to 2.0 s | 1.1 to 1.3 s |

The first guess was a read that hangs behind etcd's election. The main cause was simpler: the election had moved on to
a live member, but the data client had its own choice, and spent a 5 s page timeout on the dead one. Changes, not
measured separately:

- Both clients share their choice of member. After a failure a 100 ms probe picks the next one, and timeouts start at
  500 ms and grow.
- The standby counted 12 successful linearizable reads, so its wait began only after etcd's own election. That kept a
  healthy leader through the loss of etcd's leader. It now uses local reads and a timer, so the two waits overlap. The
  cost is a needless manager failover when an etcd election takes over a second; IO does not notice one.

## Loading the metadata

At full size a failover took 7 s on separate machines, of which 4 s passed before the new leader began its term: it read
every key through the JSON gateway after winning.

| Option | Verdict |
|---|---|
| Larger or parallel pages | Not built: still linear in the cluster's size, on the critical path. |
| Read the keys with a newer `mod_revision` | Not built: etcd scans every value to filter, and deletions do not show. |
| A standby keeps a copy, and replays etcd's history to update it | Chosen. Once a second, and after winning, it opens a watch at its revision and closes it at the last one. |

A short watch needs no supervision, and has the same retries as other calls. The copy is trusted only if etcd still has
the same `sequence` value at its revision and the same number of keys; otherwise (compaction, restore, new cluster) it
is read again. History is now kept for 30 s, not 10 s, so that it outlasts a complete read.

160 targets of 10 drives and 30,000 volumes without attachments, on tmpfs and a busy 32-core machine; the two versions
alternately, three runs each, from SIGKILL of the leader:

| Version | Until the term begins | Until `volume show` returns |
|---|---|---|
| Read after winning | 2.7 to 3.3 s | 3.7 to 5.4 s |
| Copy on the standby | 1.6 to 1.7 s | 2.6 to 3.3 s |

1.2 s of each is the takeover delay. A standby with the copy has 41 MiB resident.

## Details that matter

- Heartbeats come from a thread. From the event loop, a leader that needs over 1.2 s to load a large cluster would be
  deposed by a standby that then takes as long. The thread stops once the loop has not run for 10 s.
- Comparing the term is not enough for a commit. A request that times out on a frozen member is repeated on another;
  the first copy arrives when the member resumes, in the same term, after newer commits. Each transaction therefore
  compares and advances a sequence key, which also tells a retry that it was already applied.
  `RequestHeldByAPausedMemberOverwritesNothing` covers it.
- etcd calls have their own threads and not `run_blocking`, whose cancellation waits for the call: stepping down would
  block the event loop for the timeout of an unreachable member.

## Members that return with an old disk

Raft assumes that a member remembers its votes and its log. Nothing in a data directory shows that it was rolled back,
so `cluster up` does not guess: while the others have a quorum, it removes each restarted member and adds it as a
learner. That takes 0.2 s with little metadata.

## Surprises

- etcd 3.4 logs a warning for every gateway request if its server certificate has a common name, because the gateway
  presents that certificate to etcd itself. With heartbeats and polls that is about 25 lines a second. Local members run at
  the level `error`.
- The election logged an error for a single failed poll during an etcd election. It now logs after 5 s of failures.
