# Review of the first release

A model that had written none of the code read it against the interfaces that it relies on. This was a reading, with
tests only for the fixes. A second model, which maintained the front ends, then repeated the comparison with the
documents and sources below open. No power was cut, so the tests do not show the effect of the added `fsync` calls.

## What was compared with what

| Code | Reference | Checked |
|---|---|---|
| `src/frontend/nbd` | NBD's `doc/proto.md` at 89ba7b5: newstyle negotiation, termination, ordering, size constraints, flags, the options and commands that the server implements, error values, the baseline. Not TLS, structured replies or metadata contexts. | Handshake, replies, error codes, disconnect, flush, write-zeroes flags, oversized payloads |
| `nbd_device.cpp` | Linux 6.12.124, `drivers/block/nbd.c`: timeouts, dead sockets, reconfiguration, resize, disconnect, reply handling | When the kernel resends, fails or waits |
| `src/frontend/nvme_tcp` | The [specifications](#nvme-sqlite-and-openssl-against-their-documents), later. Linux 6.12.124: the host's connection set-up, R2T and data PDUs, timeout, error recovery, retry, limits and `pr.c`; the target's ICReq, H2CData, data mapping, queue installation and Identify Namespace; the status codes in `linux/nvme.h`. libnvme 1.3's `types.h`, compiled to print field offsets. | PDU bounds, digests, R2T, Connect, Identify, discovery and report offsets, status codes, what the host retries. |
| `src/manager/reservation.cpp` | SPDK at 3230130: register, acquire, release and the access check in `lib/nvmf` | Conflicts, `IEKEY`, preemption, the commands that each type excludes |
| `src/frontend/ublk` | Linux 6.12.124: `ublk_drv.c` (IO path, cancellation, quiesce, start, delete, recovery), the exit and cancellation paths of `io_uring/`, requeue and timeouts in `blk-mq.c` | Commit results, partial mappings, a kill at each step |
| `src/uring`, `src/files` | liburing 2.3's `io_uring_enter(2)` (poll, fsync, errors) and `io_uring_setup(2)` (the flags in use, `NODROP`); man-pages 6.03 on `fsync`, `RWF_DSYNC`, `O_DSYNC` and `fallocate`; `blkdev_fallocate` in Linux 6.12.124 | Short transfers, `EINTR`, `EAGAIN`, `EBUSY`, `EBADR` (which aborts), the end of a multishot poll, order of a write and a sync, directory syncs. No mismatch. |
| `src/store`: log, superblock and recovery | The contract in `src/io/drive.h` | A failed write or sync fails the drive; recovery makes the last record durable before it serves it |
| `src/metadata`: etcd | etcd's v3.4 documentation at 8245979: API guarantees, system limits, maintenance, and the API's sections on transactions and watches | Unknown outcomes, serializable reads, distinct keys in a transaction, request size, watch atomicity, compaction, the space quota |

## Findings

| Finding | Consequence | Result |
|---|---|---|
| `drive format --force` checked only that no process had the drive open. | It erased a stopped target's drive that held a group's last `in_sync` copy. | It asks the manager, and prints what it destroys (`test_forced_format_refuses_the_last_in_sync_copy`). The check uses the cluster's health, so it also refuses an unrelated drive while any group is unavailable. |
| No directory `fsync` followed the creation of a drive file, or the renaming of a configuration file. The lists of issued and revoked credentials had no `fsync` at all. | A power loss could remove a drive file, restore an old drive list, or drop a revocation that metadata recovery needs. | Synced (`FilesTest`). |
| The write unit of a block device was its logical sector size. | With 4 KiB physical sectors and 512-byte logical ones, a torn append could damage the previous, acknowledged record. | The write unit follows the physical sector size, or is 4 KiB if that is unknown. Not tested on such a device. An image with a 512-byte write unit does not open on one. |
| Targets and nodes accept a revoked manager certificate. | A revocation does not lock out a manager. | A revoked manager exits instead of leading, and peers refuse it (`test_security.py`). |
| `docs/guide/security.md` said that a credential is valid for 30 years. | Control and data connections do not check the dates. | The page says so. |
| `NBD_CMD_FLAG_NO_HOLE` allocated nothing, although the protocol requires it to. | With `overcommit` above 1, or sparse drive files, a later write to the range could fail with `ENOSPC`. | The zeros are written as data, and `FAST_ZERO` with it fails with `ENOTSUP` (`NoHoleWritesZerosAsDataAndIsNeverFast`). |
| ublk cancels a queue safely only once its thread is exiting. | A crash or a planned restart could deadlock the device. | Fixed (`test_ublk_recovery.py`). [front-end-restarts.md](../decisions/front-end-restarts.md) has this and four smaller windows, of which three remain. |
| The NVMe host resends a write whose response was sent but not processed. | On a shared volume it could land twice. | The export fails (`NvmeSharedWriteTest`). |
| Without `DMRSL`, Linux deallocates up to 2 TiB with one command. | The command could outlast the host's timeout, or a planned restart's. | The limit is 2 GiB (`test_nvme_commands.py`). |
| Flush ignored reservations. | It succeeded where SPDK reports a conflict. | It conflicts (`FlushConflictsWithAReservationThatExcludesWrites`). |
| nbd never reconnects by itself, and a planned restart closes a connection that is still busy after 15 s. | The device would have stalled for 10 minutes, and then failed. | The next process reconnects it, or fails a shared export. See `test_nbd_device_with_a_request_that_outlasts_a_planned_restart`. |
| etcd accepts no writes once it exceeds its space quota, until an operator clears the alarm. | No manager can lead. Its log has etcd's message. | `docs/guide/deployment.md` says so. |

## NVMe, SQLite and OpenSSL against their documents

A third model did this pass. The first search for the NVMe specifications looked for repositories and titles, and found
only title pages. A search for an exact sentence of each found its text, converted from the PDF.

| Document | Parts read |
|---|---|
| NVMe Base 2.1 | Fused operations, keep-alive, Abort, Connect, MDTS, reservations (8.1.22, Register, Report), communication loss. Not the log pages, most of Identify, or the features. |
| NVM Command Set 1.0 | Compare and Write, Dataset Management and its limits. Not Write Zeroes, Identify Namespace or most of the atomicity section. |
| NVMe/TCP 1.0 | Capsules, digests, data transfers, keep-alive, error handling, the PDU formats |
| SQLite 3.40.1 (`sqlite3-doc`) | `synchronous`, WAL, errors inside a transaction, `SQLITE_BUSY` in WAL mode, the pairing of a database with its journal |
| OpenSSL 3.0 (`libssl-doc`) | `SSL_read`, `SSL_write`, `SSL_get_error`, `SSL_want`, `SSL_key_update`, the verification depth; RFC 8446, section 5.5, as quoted by others |

The controller reports version 1.4, whose text was not compared.

| Mismatch | Result |
|---|---|
| TLS keys were never updated. AES-GCM allows 2^24.5 records per key, which is 6 minutes at 1 GB/s. | An update every 2^23 records (`TlsSessionTest`, with a limit of 4). |
| `SSL_want_read` classified failures, which its page forbids, and a `close_notify` read as "unknown OpenSSL error". | `SSL_get_error`, after the error queue is cleared. |
| `PRAGMA journal_mode = WAL` succeeds without effect where WAL is unavailable. `synchronous = FULL` then does not make a commit durable. | `synchronous = EXTRA`, and a sync of the directory. Not tested: that needs such a file system and a power cut. |
| A `database` that named another application's SQLite file got Twinblock's tables. | It is refused and unchanged. Full-disk and backup behaviour was correct, and now has tests. |
| Preempting an unregistered key always conflicted, as in SCSI. | It conflicts only under an all-registrants type. The key 0 is valid, also in a replacement with `IEKEY`. |
| When a fused Compare failed for its range or length, the Write repeated that status. | The Write reports "failed fused command", without `DNR`. |
| An IO queue's Connect with a zero host identifier was refused, and one to a disabled controller had the wrong status. | Fixed. |
| A gap in H2CData had the wrong fatal status, and an invalid H2CTermReq got a reply. | Fixed. |
| Set Features could turn off the keep-alive timer, which NVMe/TCP requires. | Refused. |
| The specification makes the host wait twice the keep-alive timeout before it resends, and the controller relied on seeing the old connection close. | **Wrong data** after a lost TCP reset. Found at the same time by the front ends' maintainer, also a model: [front-end-restarts.md](../decisions/front-end-restarts.md). |

| Deviation that stays | Why |
|---|---|
| Connect accepts a keep-alive timeout of 0. The timer also runs while the controller is disabled or shut down, and Get Features does not round it. | Linux sends 0, and the timer bounds the life of an abandoned controller. |
| The controller closes right after a C2HTermReq, without waiting 30 s for the host. It ignores `LAST_PDU`. | The lengths decide, and a failed connection holds no memory. |
| A fused pair whose write may have landed reports the error for both commands. | "Failed fused command" would claim that nothing was written. |
| Dataset Management deallocates beyond the limits that it reports. | A host that expects zeros gets them. |
| `CPTPL` cannot turn persistence off, and no reservation notification is sent. | See `docs/guide/attaching.md`. |
| Identify, log pages and the reservation report take their length from the SGL. | Hosts send equal lengths. |
| TLS connections end without `close_notify`. | Every message has a length, so a truncation is detected. |

## Trial as a user

About 110 commands, from the docs and with wrong input, ran against a local cluster. No data was lost.

| Input | Was | Is |
|---|---|---|
| `volume craete` | "A subcommand is required" | Names the word |
| An invalid name | "volume name name ..." | "volume name ..." |
| `volume update` with no option; with `--bandwidth-limit 200` | "updated"; a limit of 200 bytes per second | Usage errors |
| `serve --nbd` with a regular file | A silent wait | An error at once |
| A second `target run` or `manager run` | A silent wait of 10 s | It logs what it waits for |
| `credential revoke` with a mistyped serial | "revoked" | Also a warning |
| `drive add` with a configuration that is a symbolic link (from reading) | The link became a file | The link's target is replaced |

## The OCFS2 test under `flock`

The change described in [front-end-tests.md](../decisions/front-end-tests.md) is sound. In Linux's `fs/ocfs2/file.c` at 0238617, which
is older than the guest's kernel, a buffered append takes its offset before the inode lock refreshes the size, so two
nodes can write at one offset on any disk. The test still requires 40 lines, 40 correct checksums on both nodes and a
clean `fsck`, and both nodes still rewrite the same blocks in turn. The original workload was never seen to fail on the
plain disk, so the cause of that one failure is inferred.

## Protocol code

A second model, which had written none of it, read `src/client`, `src/target`, `src/recovery` and `src/manager` against
docs/internals/protocol.md. All findings came from reading; the simulator had run 5 million seeds without reaching them. It found no
use of freed memory across a suspension, and no violation in the data path outside salvage.

| Finding | Consequence | Result |
|---|---|---|
| A replica answers "superseded" for an equal version too. A write that was resent twice to a blank `syncing` replica therefore looked unapplied, and was settled without repair. | **Wrong data**: salvage took it for current over a higher, acknowledged version. | Any write that an `in_sync` replica supersedes is repaired while a replica is `syncing`. |
| A resent old write can replace a suspect block on a rejoined replica, which salvage still counted as complete. | **Wrong data** | `has_complete_history` excludes such a block. |
| Salvage assumed that a `syncing` replica had marked its suspect blocks, although it may have missed its activation. | **A fenced write returned** | `is_possibly_dropped` compares the block's epoch with the join epoch. |
| "The node has no attachment" was answered without a commit. | A deposed leader could **report a fence** that had not happened. | Every reply to a change waits for proof of leadership. |
| A node's second registration on a session unbound an attachment whose reply was in flight. | An idle attachment was fenced, or taken without `--preempt`. | A repeated registration only adds bindings. |
| `volume fence` printed "is fenced" for a mistyped node, and `volume salvage` "no block was lost" when it had not run. | The operator was misled. | Both print the manager's answer. |
| The scrub ended for good if it could not store its position. | No scrub after a full file system. | It continues. |
| A replica forgot lock ids below the last 128 released ones. | A writer that queued for long could starve. | Released ids are intervals. |
| The manager kept an entry per volume for each closed target session. | Slow growth of its memory. | They are dropped. |
| The lost ranges of a salvage are only in the leader's memory. | After a leader change the command cannot list them. | `volume verify` lists them, and the new leader names their volumes. |

Wrong guess: the second salvage fix, `has_continuous_copy`, was the suspect. Its rule is sound. It relied on the author's
repair, which the first finding skipped, and a block that it refused was accepted by the other rule.

The range locks (L5 to L8), write combining (T7) and the merging of partial writes were read when they were added. A range lock
was at first valid on its owner before its token round had revoked the previous holder elsewhere, which a delayed probe could turn
into a lost write. It is now valid only once a write has installed it.

## Changes to tests

| Change | Verdict |
|---|---|
| The simulator's audit lets an unacknowledged range-locked write take a second version | As narrow as L8 |
| `test_dashboard`, `test_rebuild` and `test_manager_failover` wait for a lagging value before they assert it; `Cluster.close` accepts a process that is exiting | As strict: the assertions and their upper bounds remain |
| The scale test waits up to five windows for its load before a fault | As strict: the fault still needs the full load, and a missed goal in any window fails the test |
| `test_corrupt_log` damages a record that a restart must replay, and expects the report | Stricter |
| The cold-start tests expect a wait of a minute; the lock tests use intervals of released ids | They follow changes of the product, and assert as much |
| The soak uses a 2 MiB cache | Stricter: the cache no longer hides growth |
| The simulator's "healthy" needs every target | Stricter |
| `MalformedPduEndsOnlyThatConnection` and the NVMe fuzzer give the second controller another host id; a shared `nbd-device` no longer reconnects after the drain timeout; the revoked-manager test observes with a second credential | They follow changes of the product, and assert as much or more |
| `lost_commits.cpp` follows a rollback after a corruption, a later power loss, and repeated drops of a last record | Wider, after four failing seeds, but still only blocks that the faulted image really lacks |

## The simulator's exemptions

| Exemption, as first written | Verdict |
|---|---|
| Rot in a crashed drive's newest commit; a rollback without an intact mirror; a manager on a backup | The arguments hold, and the injector avoids only those cases |
| Reads before a salvage | Too wide: it dropped all reads of all volumes from the first one-replica epoch of any group |
| A cluster that stays unavailable after salvage | Undocumented, and it would hide a salvage that hangs |
| Errors of the final reads in runs that may lose data | Too wide: any error, and the first ended the reading |
| Rot in a half-written block | Too wide: it did not check that the write was unacknowledged |
| A full repair reserve | Too wide: any error |

The five that were too wide have since been removed or narrowed to single blocks ([simulator.md](../decisions/simulator.md)). The new
exemption in `tests/sim/lost_commits.h` is as narrow as its argument: it applies only to a block whose version a drive image
really lost, when neither the commit sequence nor a mirror could reveal that. The simulator still does not check that salvage
marks no more blocks as lost than it must.

## Maintenance

Includes follow the order in `docs/internals/architecture.md`. A search for repeated lines gave 81 pairs. All are lists of constants
or fields of the same shape, except three short runs of set-up in unit tests, which stay. Reading found what the search
cannot: "unsettled" named both a block state and a group state, and the second is now "incomplete".

A later pass merged three UUID generators into `src/topology/uuid.h`, and listed every word that occurs in an identifier.
That replaced "victim", "island", "mainland", "news" and "obstacle". A count of identifiers found no unused function, constant
or message field. Two of the five checks that clang-tidy 22 added are on. The other three flag only what is intended: fixed
random seeds, the static registration of commands, and enumerations of wire values without a zero.

Not changed: `Network` also stores the revocation list, which is a second job, but is the one object that every user of a
manager connection already receives.
