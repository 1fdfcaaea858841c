# Resends and new writes that cannot be told apart

**Found by** a tester, which is a model.

**Symptom.** After an idle QEMU was killed, or the daemon had crashed under it, an equal write got `EIO`. Behind `socat`, for NBD or NVMe/TCP, a resend replaced a
newer write. So did a resend that followed an equal write and its resend window.

**Cause.** No protocol marks a resend. The daemon took any local reader of a socket for the client, unless it had reused a cookie. It never learned that a
client had exited, and it assumed that every client resends soon.

**Fix.** The daemon identifies the other end. Its read of the socket and its exit count only if it can have no client of its own:

- Linux's NVMe driver has a controller in sysfs with the daemon's own address. A search of `/proc` that finds no owner of the socket was rejected, because that
  also describes a proxy in another PID namespace.
- Any other program is judged by its descriptors, and again before each write at which their count has changed. An emulator can start an NBD server only by a
  monitor command, so the listeners on its command line are harmless.
- The process id is saved with the records, so an exit counts after a crash too.

Resend windows now apply only to Linux and QEMU. For other clients a record stays until their exit or a new attach. That would have made the errors of remote
Linux hosts permanent, so the daemon recognizes those by the tags and generations in their command ids.

**Test.** `tests/cluster/test_resend_evidence.py`, `test_client_exit.py` and `tests/guest/test_nvme_host_identity.py`.

**Cost.** Behind a proxy, a write that repeats one of the last 512 of a lost connection fails if the range was read and overwritten, now until a new attach.
One `stat` for each write of a program that is not known by name. Six spare bits of the saved record.

## Failed discards in the independent check

Their share had risen from 1.8% to 4.4%. The first version of the identification trusted only QEMU and libnbd, so the check's own NBD client left 512 records
at each loss. On a loaded machine:

| Failed share of requests | NBD | NVMe/TCP | `qemu-nbd`, beside a reader |
|---|---|---|---|
| That version, one run | 6.9% | 1.0% | 1.1% |
| Afterwards, five runs | 0.6 to 2.3% | 0.6 to 2.6% | 0.8 to 3.1% |

The rest are discards in flight at a crash beside a reader, or with a reply that was read after the last poll. The check's clients now also free their closed sockets:
the daemon cannot tell a closed TCP socket from one of another network namespace, and with those 5.0% of the NVMe requests failed.

## What remains

**A new write that equals an unconfirmed one of a live client.** The daemon sends the reply to A and crashes. Then come a read, B, and A. If the client lacks
the reply, the second A is a resend, and applying it shows A, B, A. If it has the reply, the second A is new, and must be applied. The bytes are the same, and
no wait adds any. Recording more does not help, because the crash can fall between the delivery and its record. For a reply in flight to a remote client,
the error is the only answer that is never wrong data. For a local one, a second process could keep the sockets for a last poll by the next daemon. That was
not built: clients would not see the crash until a new daemon starts. It would also only narrow the case. The client's read leaves no trace but the state of the socket,
which the client destroys when it sees the close, so a kill of both processes, as of their cgroup, gives the same two histories.

**A proxy that the daemon does not recognize.** Distrusting every such peer failed successive fio runs when the daemon was in a container, and was undone.
Its read of a reply counts on an exclusive export.
