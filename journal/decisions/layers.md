# A layer is a range of segment indexes

**Problem.** A live copy of two PostgreSQL shards and their catalog restored to a state that never existed, so backups need snapshots. A first
implementation passed its cluster tests, but 6 of 12,983 simulator seeds failed, and it did not merge. This entry covers the storage under the second design:
the rules S1 to S5 of [layers.md](../../docs/internals/layers.md). Models wrote the design, the code and the tests.

## Options

| Option | Result |
|---|---|
| Reference counts in the store | Not built. A read stays one lookup, but every copy and merge must preserve the sharing, and the drive format changes. |
| Each layer is a volume with its own id and record | The first implementation. 16 snapshots of 30,000 volumes need 990,000 records, against a limit of 120,000. C5 missed a queue's writes to a new layer, and a metadata recovery took the deletion of a layer for that of a volume in a fork. |
| Targets pause, and a client finds out what became of a write in a closed layer | Also the first implementation. That step acknowledged a write that a `syncing` replica lacked (G1), and needed L8's record and the block locks as evidence. |
| The target returns the first entry of all layers | Not built. It saves round trips, but puts versions of several layers into one reply, which probes, repair and C5 must then tell apart. |
| A layer is a range of segment indexes of its volume, and nodes finish their writes before a cut | Chosen. Fences, copies, commit sequences and deletion already cover it. A write that a cut does catch fails, unless it is exclusive. |

## Evidence of the model

A throwaway randomized model has three volumes, three writing nodes and a reader, with partial writes, lost and late messages, pauses, partitions, fences,
failovers, restarts, manager crashes, metadata recoveries and compaction. Its author ran 200,000 schedules without a violation. The table is from a rerun with
one clause removed at a time.

| Clause removed | First failing seed | Violation | Switch in the code |
|---|---|---|---|
| Read from the top down | 45 | A snapshot changes | `s2_top_down` |
| Read an inherited base exactly | 796 | Lost update | `s2_exact_base` |
| Refuse an old write | 13 | Lost write | `s3_refuse_write` |
| Refuse an old read | 1 | Stale read | `s3_refuse_read` |
| A request switches a replica | 50 | Lost update | `s3_switch_on_request` |
| A stored segment switches it | 140 | Stale read | `s3_switch_on_segment` |
| A round in each epoch | 17 | Lost update | `s4_accepted_round` |
| No resend after the adoption of a newer layer | 6,188 | Lost update | `s4_adopted_layer` |
| A sent shared write does not start again | 35 | Applied twice | `s5_unknown_outcome` |
| Nor does an overlapped exclusive one | 413 | Applied twice | `s5_overlapping_write` |

The model has no queues, range locks, L10, C5, damage, salvage or full drives. `tests/unit/layers` runs the real client, targets and store. Its tests of
`s2_exact_base` and of both S4 switches check the requests that are sent, and do not reach the lost update itself.

## What the code needed beyond the model

- **A request carries the live layer of its operation, not of its attachment.** Otherwise a read that began in layer 0 passes S3 once another IO has adopted
  layer 1, and returns old data. The layer is therefore part of `EpochContext`. Steps without content, such as keepalives and the checks of C5, carry none.
- **Queues share the list through a counter, not through their mailboxes.** With a late message, one queue could write version 6 to layer 0 after another had
  written version 5 to layer 1. S5 would then move version 6, and a reader could see it before and after version 5.
- **Lists merge without a version.** A node learns from records, releases and refusals. A replica's switch is in no record, so no state version could order them.
- **The probes of a token round must switch and be refused like the token request.** T1 treats a probe as needing no access, so S3 classifies requests by itself.
- **Only `in_sync` replicas hide lower layers in the block status.** A `syncing` one can still have settled zeros that a compaction has removed.
- **A replica can switch without any release.** A salvage marks the blocks of a prepared layer as lost, so the replica stores a segment of it, and its refusals
  move the writers there. A cut must therefore check that no writer had the prepared layer before its hold.

## Wrong guesses

- That finding a stored segment of the prepared layer needed a new store method, or a scan for each request. `find_next_segment` does it in one lookup.
- That a control protocol version could tell the manager whether a node supports layers. The manager's record of a node lacks it, so the registration has a field.
- That the shortcut for a compare-and-write of zeros over zeros could stay. It decides by the epoch of the base's version, which may be from another layer. It is
  off for inherited blocks, at the cost of one block.
- The first implementation made local locks per layer, so a partial write took effect twice. It also took the version (0, 1) of a preserved gap for zeros, and set
  the flag in volumes without layers, which older targets refuse. This one keeps all three corrections.

## Cost

Without layers, an IO compares its live layer with 0 on the node and tests one flag of its attachment's entry on the target. It sends the same requests as
before, and uses no further coroutine frame, except in a probe and in the block status. With layers, a whole-block write sends no more, and a read takes one round trip for each layer
that it reaches; tests count both. **No throughput was measured,** with or without layers.
