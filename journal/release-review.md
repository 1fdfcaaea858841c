# Review of the first release

A model that had written none of the code read it against the interfaces that it relies on. This was a reading, with
tests only for the fixes. No power was cut, so the tests do not show the effect of the added `fsync` calls.

## What was compared with what

| Code | Reference | Checked |
|---|---|---|
| `src/frontend/nbd` | NBD's `doc/proto.md` at 014ba1a, sections on request types and error values. That revision predates write-zeroes; it and the handshake were checked from memory. | Replies, error codes, disconnect, flush, oversized payloads |
| `src/frontend/nvme_tcp` | NVMe 1.4 and its TCP transport, from memory | PDU bounds, digests, R2T, fused commands, Connect, Identify offsets, reservations, order after a reconnect |
| `src/frontend/ublk`, `nbd_device.cpp` | The Linux drivers, from memory | Commit results, recovery, request timeouts, required kernel version |
| `src/uring` | Excerpts of Linux's `block/fops.c` and of the io_uring short-read fix; the manual pages from memory | Short transfers, `EINTR`, `EAGAIN`, the end of a multishot poll, cancellation, `RWF_DSYNC`, features of Linux 6.1. No provided buffers are used, so `ENOBUFS` cannot end a receive. |
| `src/security`: handshake and streams | OpenSSL, from memory | Partial records, handshake limits, peer verification |
| `src/store`: log, superblock and recovery | The contract in `src/io/drive.h` | A failed write or sync fails the drive; recovery makes the last record durable before it serves it |
| `src/metadata` | Excerpts of etcd's API guarantees; SQLite from memory | Unknown outcomes, serializable reads, request limits, watch and compaction; WAL with `synchronous = FULL`, file locks |

The client's protocol logic, the target, the recovery agent and most of the manager were not read.

## Findings

| Finding | Consequence | Result |
|---|---|---|
| `drive format --force` checked only that no process had the drive open. | It erased a stopped target's drive that held a group's last `in_sync` copy. | It asks the manager, and prints what it destroys (`test_forced_format_refuses_the_last_in_sync_copy`). The check uses the cluster's health, so it also refuses an unrelated drive while any group is unavailable. |
| No directory `fsync` followed the creation of a drive file, or the renaming of a configuration file. The lists of issued and revoked credentials had no `fsync` at all. | A power loss could remove a drive file, restore an old drive list, or drop a revocation that metadata recovery needs. | Synced (`FilesTest`). |
| The write unit of a block device was its logical sector size. | With 4 KiB physical sectors and 512-byte logical ones, a torn append could damage the previous, acknowledged record. | The write unit follows the physical sector size, or is 4 KiB if that is unknown. Not tested on such a device. An image with a 512-byte write unit does not open on one. |
| Targets and nodes accept a revoked manager certificate. | A revocation does not lock out a manager. | Not changed: a revoked leader would also have to step down, and peers would have to store the list. `docs/security.md` states the limit, and `credential revoke manager:NAME` warns. |
| `docs/security.md` said that a credential is valid for 30 years. | Control and data connections do not check the dates. | The page says so. |
| `NBD_CMD_FLAG_NO_HOLE` allocates nothing. | With `overcommit` above 1, or sparse drive files, a later write to the range can fail with `ENOSPC`. | `docs/attaching.md` states the limit. |

## The OCFS2 test under `flock`

The change described in [front-end-tests.md](front-end-tests.md) is sound. In Linux's `fs/ocfs2/file.c` at 0238617, which
is older than the guest's kernel, a buffered append takes its offset before the inode lock refreshes the size, so two
nodes can write at one offset on any disk. The test still requires 40 lines, 40 correct checksums on both nodes and a
clean `fsck`, and both nodes still rewrite the same blocks in turn. The original workload was never seen to fail on the
plain disk, so the cause of that one failure is inferred.

## Maintenance

Includes follow the order in `docs/architecture.md`, no file exceeds 500 lines, and a search of the headers found no
unused function. A search for repeated lines found only similar lists of constants and fields, and two short runs in
tests. These remain:

- `save_credential` in `src/security` has its own atomic file replacement, because `src/config/files.h` is in a later
  module. The file functions belong below both.
- `src/config` also holds file and text functions, such as base64, that are not configuration.
- `src/metadata` depends on `src/manager` only for the interface `MetadataStore`.
