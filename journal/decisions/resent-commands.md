# Resent commands and late attach requests

In release 1.0.0, one `volume delete` whose reply was lost also deleted a later volume of that name, and an attach that
timed out against a paused manager was granted afterwards. Create, delete and fence each had their own list of
idempotency keys, and the other commands had none. The options below were compared by counterexample, not by measurement.

## Commands

| Option | Result |
|---|---|
| A key list for each further command | The list lives in the object, so it is gone exactly when the name is reused. Every new command would need one. |
| Resolve the name first, and send the id | Protects against reuse only: a resent update still undoes a later one. Kept as the optional `volume_id`, for HTTP clients. |
| One record for each command, written with its effects | A commit to etcd can apply any prefix. Written first, the record claims effects that are missing; written last, it is missing after effects. |
| A start record before the effects and a result after them | Chosen. It costs two writes and, later, two erasures for each command, in commits that exist anyway. |

Errors are stored too: a deletion that failed with "not found" must not succeed on a volume created since.

The log must be bounded, and expiry by age would make safety depend on a clock. A resend therefore states where the log
ended at its first transmission, and is refused if the log no longer reaches back that far. The metadata revision was the
first choice for that position, but a command that fails changes no revision. The position that peers learn is the
committed one, because a new leader issues uncommitted numbers again.

A first rule refused every lost request after any later command on its object. That refuses the second of two concurrent
commands of one sender, so a request that never started is now refused only for a reused name.

An HTTP request without `Idempotency-Key` or `volume_id` cannot be told from a new command. Requiring either would break
every client of release 1.0.0.

## Confirmations that arrive late

The log covers a command that has started. A review found that a `confirm-drives` whose first transmission was lost or delayed
confirmed a reboot that happened afterwards; so did `confirm-metadata` and a salvage.

| Option | Result |
|---|---|
| Refuse every resend that has not started | Misses a delayed first transmission, and a forced recovery always reaches its second term as a resend. |
| Send the term and a count of events | Fails after every failover, although nothing has changed. |
| Send a checksum of the running target incarnations, taken from a status request | Chosen. Every leader computes the same value, also one without metadata. A partition that heals and recurs with the same processes has the same value, and the statement is about the same drives. |

A metadata recovery discards the log's position, so the recovered cluster record stores its key. Without that, the resend of a
forced recovery discarded the metadata again whenever the next leader had no majority yet.

Tests of the commands with several steps found two reused paths. `drive replace` saved the drive list that it had read before
the drain, which dropped a drive added meanwhile. `drive remove` dropped the path of a successor while the target was down.

## Attach

| Option | Result |
|---|---|
| An absolute deadline in the request | Depends on synchronized clocks. |
| Detach when a late reply arrives | The reply can be lost as well, and a preemption has happened by then. |
| Cancel after a failure | Chosen for the grant. It needs the term in each request: a copy delayed on the way to a manager that later leads again would overtake the cancellation. |
| Confirm a preemption in a second request | Chosen, but not sufficient: the confirmation can be delayed too, as can the last message of any protocol. |

So a call that has confirmed a preemption does not fail until a leader has answered its cancellation. The price is that
it outlasts its timeout if all managers become unreachable between its two requests, or during the fence.

That wait cannot be bounded. A node without a reply cannot tell a lost confirmation from a delayed one, and only a leader can
make a delayed one harmless. These options were rejected by argument; none was built.

| Option | Why not |
|---|---|
| A lease: the first reply carries the manager's time, and the confirmation expires by that clock | It needs equal clock rates, against G6. The manager can also pause between its check and its commit, or the commit can be delayed on the way to etcd. |
| A status that says "outcome unknown" | A program written for release 1.0.0, and any script that tests the exit status, takes it as a failure. It then leaves the old holder in charge, which is fenced later. |
| A third request | It moves the same wait to the third request. |

The wait needs a first reply that names a conflicting attachment. A preemption that starts during an outage times out as usual.

## Fence of a mistyped node

A volume keeps the CRC32C of the last 2,048 node names that lost an attachment, which is 8 KiB at most. A fence succeeds
for those and for current holders. The drives do not store the list, so after a metadata recovery a repeated fence fails
if another node may write; see [cloned-targets.md](cloned-targets.md).
