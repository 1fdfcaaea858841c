# Failed and resent writes in the front ends

## Problem

In release 1.0.0, each of these replaced acknowledged data on real processes:

| Case | Cause |
|---|---|
| A failed export or a detach went on executing throttled writes. | Closing a connection did not cancel its requests. |
| A write that waited for its data survived Preempt and Abort. | It took its access generation when the data came. |
| A resend on a shared export | NBD had no check. NVMe took two keep-alives on another connection as proof of receipt. |
| Reads returned A, B, A around a crash. | Nothing recognized a resend. |
| QEMU wrote after a fence, or into another volume. | The next export had the same NBD name. |

The constraints: a file system must ride through a crash, and a write gets no extra round trip or system call.

## Recognizing a resend (F5)

Only the last option was built.

| Option | Result |
|---|---|
| Hold a write until overlapping ones are answered | Not enough. In the A, B, A case, A was answered, and its reply lay unread in a socket. |
| Fail the export whenever a connection is lost after a write | A killed `fio` would end a shared export, and a crash every file system. |
| Acknowledge a repeated write without applying it | Loses a new write with the same data. |
| Fail every repeat of an unconfirmed, overwritten write | A bitmap block goes A, B, A in ordinary use, and the last reply on an idle NVMe queue is never confirmed. |
| The same, but only if the first was also read (chosen) | Without that read, the write linearizes at its second time. |

A read that is answered later on the same connection does not count: whoever has its data has the write's reply, and will not
resend. So a single connection that waits for each write never sees a false failure, unless another node is attached.
Nodes are not told of other attachments, so the manager counts them, and a suspected resend asks for the count.
Without an answer in 0.5 s it assumed a reader, which failed a write after a short manager outage. A write that would fail for that reason alone now
waits during the first 5 s of an outage, while other IO continues. With 5 s for each write, a host with a 2 s timeout used up its retries.

## Evidence that a reply arrived

| Evidence | Result |
|---|---|
| Keep-alives, elapsed time, a TCP acknowledgement | Unsound. |
| Reuse of the tag | Sound, and immediate for QEMU. libnbd and Linux put counters in their tags, so it is rare or absent there. |
| The queue depth | Sound, and bounds the records. |
| The peer's receive queue is empty (`SIOCOUTQ`, `sock_diag`) | Exact for a direct local client, wrong behind a proxy that drops replies. Used only for exclusive exports, where the client would also have to race with itself. Without it, four `nbdsh` calls that write A, read, write B and write A would fail. |

The first plan polled the socket 10 ms after every write reply, which at low rates is a system call per write. It is now polled
50 ms after an unconfirmed write is overwritten, when another connection reads such a write, and at the close.

## Cost

One `perf` run per protocol of the daemon under random 4 KiB writes at depth 32, on a loaded machine: the records took about
4.5% of its samples. CRC32C took 4.7%, which includes the client's own checksum of the same bytes. Throughput was not compared.

The records have since changed to 32 bits of ISA-L's CRC-64/Jones, whose cost was not measured. All blocks that end with their own CRC32C
have the same CRC32C, so any two versions of such a metadata block looked like one write.

## Export names (F3)

| Option | Result |
|---|---|
| The instance id in every name | `nbd+unix:///NAME` is the interface. |
| A new name whenever a client was connected or had left writes unanswered | An interrupted `fio` would rename the export at the next start. |
| A new name after a failure; after an ordinary end, answer all requests and keep the records (chosen) | A client that reconnects after an ordinary end joins the next export, and its resends are still checked. |

What remains: a write that never reached the old
export is a new write for the next one. The server cannot tell it from that of a new client. After SIGTERM, the name stays bound to its volume in the
state alone: a socket file that stayed would look to scripts like a daemon that is ready.

## Failures

- Cancelling at the close left two orders open for NBD with several connections, found by reading. A resend could be read before
  the end of the first connection, and a connection at its request limit executed unread writes after its client had gone.
- `FusedCompareAndWrite` began to fail, because its second host repeated the last command of the first, which had not shut down.
  That is the rule's false positive, and the test now shuts down.
- The simulator's front-end hosts found five more:
  - A larger resent discard consumed the record of a smaller one inside it, whose own resend then replaced another node's write
    (seed 5531 at 4bd595c). A contained record now stays.
  - A daemon took over a socket that another process had since created at the same path (8614). The state now identifies the file.
  - A stop kept the name of a fenced export that had no open connection, or had not heard of the fence (8645 and 3284 at 8d388df).
    The daemon now asks the manager after it has closed the connections.
  - With the targets down, each resend ran alone for a full timeout, and requests took up to 52 s (211 at b050f73). A timeout now ends
    the waiting requests too.
  - Any later discard that contained an abandoned one failed. Requiring an equal range on exclusive exports missed merged resends, and was withdrawn.

## New writes that fail

A new write that equals an unconfirmed one can still fail once, although it overlapped nothing. The simulator discards the same few
blocks again and again, and shows it in 36 of 10,000 seeds with all front-end faults, and 46 of 4,000 with only daemon crashes
(a3cab4f). Of the 44 in that run that the continuity check reported:

| The first write was | Unix socket | Loopback TCP | Remote TCP |
|---|---|---|---|
| Never answered | 2 | 5 | 2 |
| Answered, and read on another connection | 5 | 3 | 10 |
| Answered, beside another attachment | 8 | 0 | 9 |

Expiring records after some time or progress would remove most of these. It was rejected, because no client promises to resend
before its new requests, and the price of a wrong guess is wrong data.

No server can avoid all of them. Take a write A, a read, a write B to the same range, a read, a lost connection, and A again, with no
evidence that the reply to the first A arrived.

- If the reply was lost, the second A is a resend. Applying it shows A, B, A.
- If it arrived, the second A is new. Acknowledging it without applying it loses a write.

The server receives the same bytes in both histories, so an error is the only answer that is wrong in neither.

Local sockets give more evidence than was used at first. A reply is now confirmed by its position in the stream and not only when the socket
is empty, and the socket is polled before a write overwrites a record that was read. For a Unix socket the kernel's count includes buffer
overhead, so this is conservative. In 15,000 seeds with all front-end faults, 9,258 writes fail as possible resends, 95 of them on an exclusive export and
without an overlapping write. The change was measured together with the matching of merged discards, which raises that number.

That gained nothing on real sockets: in `tests/independent/run --scenarios resend`, 105 of 58,753 requests of clients without overlapping writes
failed. The likely cause was records that nothing had touched, and so nothing had polled, before a kill. Polling at the first command after the
reply to a discard, and 50 ms after it, gave 11 of 72,957. It costs a few system calls per discard, and none per write.

## An equal write before the resend

At first the first equal write removed the record. If it was a new write, the real resend was then applied unchecked.

No rule is both always right and always available. Take an unconfirmed A, a read of it, a lost connection, and then A, B, a read, and A, each after the
previous reply:

- If the second A is the resend, the third is new, and no two writes overlapped. It should be applied.
- If the second A is new, the third is the resend. Both earlier ones have taken effect, so applying it makes three effects of two writes.

The server receives the same bytes at the same times in both, and B and A can be repeated any number of times before the resend. So a server that is never
wrong fails A for ever, unless it assumes a limit on the delay of a resend. Tags do not separate the histories: neither protocol
requires a resend to keep its NBD cookie or NVMe command id, nor forbids a new request to take it. Neither orders resends before new requests.

Without the first read there is no conflict. The second A explains every later read, so the first can take effect whenever its resend comes. Such a record
then fails nothing, which covers the writes that a file system alone on its volume has in flight.

| Option for the other records | Result |
|---|---|
| Keep them for ever | A range could never be discarded again. |
| A timeout from the first repeat | A stalled or reconnecting client outlasts a short one, and a long one fails working clients for as long. |
| Remove them only for the client that sent the repeat | NBD has no client identity, and one client's queues overtake each other. |
| End at a reused tag | A resend can wait for a free tag behind new requests. |
| Delay the reply to the first repeat until no resend can follow | No failure, but each resend would stall for the whole window. |
| A window for each connection, in requests and active time (chosen) | A stall does not use it up, and a client that returns later gets its own. |

The window applies only after the first repeat, so wrong data needs both an equal write and a late resend. The price is more failed new writes.
`tests/independent/run --scenarios resend` kills the daemon so often that its windows never end, and its clients without overlap use only 36 ranges each.
997 of their 54,800 requests failed, all of them discards, against 11 of 72,957 before. Beside a read-only attachment, a file system can
now also get an error if it restores the data of a resent write within a window.

## Commands that never started

An NVMe command that a drain had deferred, or that waited for its data, left no record. After a lost connection its resend survived a Preempt and Abort.
It now leaves a record of its range that matches any data, and that only an abort makes fail.

A request whose range the daemon had not parsed left none, and its resend replaced another node's write after an abort. On a shared export, an NBD write
with an incomplete payload now leaves such a record too. Other unread input, and a Dataset Management command without its ranges, leave a record
without a range. It matches every write, so it applies only after an abort, only in resend windows, and expires like a matched record.
Leaving one for every lost connection would also cover commands that never arrived, but would fail the first writes of every node that returns from a fence.
The next export inherits these records only after an abort. At first it always did, and failed new writes of other data
(seeds 4819 at 1f94aef and, after a crash, 8551 at 91ea319, with only front-end faults). So a reservation between two exports does not cover a request that the first never parsed.

A write that an ending export refused had no record either. Its error was lost, and its resend reached the next export after another node's
reservation. It now has the record of a cancelled write.

## NVMe shutdowns

A shutdown removes the records of its controller, which were found by controller id. In seed 812021350 (`--destroy-data`) at 6d93495, a
controller that a daemon restart had kept was lost, and its successor got the same id. The successor's shutdown removed the original of a
resent discard that waited behind a read, and the discard was then applied over a later write.

Records now carry a counter of the process. That alone is not enough: after a controller reset, the original and its resend belong to one
controller. A shutdown therefore also closes the IO queues before it removes any record.

## Proxies

On an exclusive export, a proxy that reads a reply and drops it makes the daemon forget the write, and reads can then return A, B, A. The daemon's socket
is in the same state as for a direct client that has the reply and later writes A again. Ignoring the socket for all clients would fail that client with no
fault at all. It is now ignored once an NBD connection has reused a cookie, because that client confirms its replies itself. This covers QEMU from its
first reused cookie, and not Linux behind a proxy.

## A repeat whose data is already there

Such a write was acknowledged after a read alone. Two seeds showed that a read is not enough. It stops no failed write that is still in the network, which
later replaced an acknowledged discard. It also needs no write access, so a stalled one acknowledged a discard that a reservation had aborted.

| After the comparison | Result |
|---|---|
| An ordinary write | Not built: another node can write B in between, and reads return A, B, A. |
| Always fail | Not built: every resend of a completed write would fail beside another writer. |
| A compare-and-write of each block (chosen) | Its lock grant stops the failed write (T6), and needs write access. |

A compare-and-write of zeros over an unallocated block writes nothing, or a repeated discard would allocate its range. The cost is a lock for each
block, 256 at a time, and one operation of the IOPS limit. On a loaded machine, a repeated discard of a shared volume took 0.36 s for 64 MiB, 1.25 s for 256 MiB
and 9.0 s for 2 GiB, against a timeout of 9.75 s, and all other IO of the export waited. Above 32 MiB it therefore no longer runs alone, and only its
steps have timeouts: 4 GiB failed before, and now takes 13 s. It is no faster: that needs a lock request for a range of blocks.
