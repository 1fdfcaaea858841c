# Per-block versions in place of locks and dirty bits

## Problem

Clients write to both copies themselves, and the manager cannot stop IO. Two writers can reach the copies in
opposite orders, a writer can die between the copies, and a rebuild races both. The budget is a p99 of 300 µs
over TCP, where one loopback round trip costs about 35 µs with polling and 140 µs with sleeping threads.

## Options

| Option | Round trips per write | Requests | After a power loss | A paused writer |
|---|---|---|---|---|
| NVMesh's scheme: lock the owner, lock the copy, write; dirty bits in RAM | 3 | 6 | Compare all data | Blocks the range until it is fenced |
| A primary that forwards to the copy | 2 | 2 | Replay a log | Harmless, but mirroring is the client's job |
| A durable version per block, highest wins | 1 exclusive, 2 shared | 2 or 4 | Compare metadata | Harmless for full blocks |

Versions were chosen. Copies converge whatever the arrival order, so a rebuild is just another writer that takes
no locks. The price is 20 bytes of version and checksum per block, stored atomically with the data, and locks
remain for read-modify-write on shared volumes.

## What the first draft got wrong

A seeded model of the design, written before the code, found these. Each is now a rule in `docs/internals/protocol.md`.
A and B are replicas. The rarest appeared twice in 3 million schedules.

| Wrong guess | Counterexample | Rule |
|---|---|---|
| A timed-out write is harmless, because it has an old token | A later partial write keeps its base's major version, so the straggler is higher and replaces it. | T6 |
| An exclusive writer needs no such care | The straggler lands between a partial write's read and its write, is read, and is then overwritten by data merged from the old base. | T6 for exclusive reads |
| Exclusive full writes need no local lock | A full write takes its sequence between a partial write's read and its sequence, and is lost. | Local block lock |
| Mark blocks suspect at install | B restarts and marks v. A fails before the activation, B becomes the only `in_sync` replica, and v is lost. | E5 at activation |
| Merge every returning replica | A removed replica holds a fenced write, and the merge brings it back. | E4 merges only what E2 allows |
| Send a fence to the active epoch's replicas | A replica of the pending epoch misses it, accepts the write after the fence is reported, and repair spreads it. | E1 |
| After an epoch change, lock again and resend | Two clients each hold one replica's lock and deadlock. Releasing on failure makes a successful compare-and-write report a miscompare. | L4 takes no lock |
| Locks survive any epoch change | B is removed with a lock held and rejoins; two clients both prove continuity. | E5 drops locks |
| The read beside a lock request can run at once | It runs while the request is queued, and two compare-and-writes succeed on one base. | L1 |
| An unlock always follows its lock | The lock request arrives later and is never released. | L1 |
| Copy progress survives a restart | The restart marks v suspect behind the copy position, an old retry replaces it, and B becomes `in_sync` without v. | E5, R2 |
| Equal versions mean equal blocks | A suspect block has the source's version, the digests match, and the copy never completes. | R2 |

## Choices made when the rules became interfaces

- **One run format everywhere.** Writes, discards, reads, probes, repair and copy all carry lists of 32-byte
  `BlockRun`s. A separate format per message would save 32 of about 4,200 bytes per write and need five parsers.
- **An allow list in place of a revocation list.** A revocation list grows forever. A volume's state lists its
  live attachments and the last id issued, which tells "fenced" from "not yet known" in bounded space.
- **Merge by digest, not by unsettled set.** Merging only unsettled blocks after a cold start is quicker, but
  misses a drive that was rolled back by less than one reporting interval. The copy pass already exists, so each
  returned replica runs it against the others. The cost is a metadata scan before the group serves.
- **Readers without write access do not repair.** Otherwise a read-only credential could write any bytes as a
  "repair". They ask a target's agent to read for them, which costs a round trip only when copies disagree.
- **Peers stay connected to every manager.** Dialling the new leader after a failover would cost it about 1,800
  TLS handshakes at the worst moment, and each peer would need a timeout to notice a frozen leader. With standing
  connections the new leader announces its term and nothing else happens.
