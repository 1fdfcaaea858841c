# Resends and new writes that cannot be told apart

**Found by** a tester, which is a model.

**Symptom.** Three cases. After an idle QEMU was killed, its successor's equal write got `EIO`. Behind `socat`, a resend replaced a newer write. So did a resend
that followed an equal write and its resend window.

**Cause.** No protocol marks a resend. The daemon took any local reader of a socket for the client, unless it had reused a cookie, and it never learned that a
client had exited.

**Fix.** For NBD, the daemon now identifies the process at the other end. A read of the socket counts only for Linux, `qemu-io`, `qemu-img` and libnbd
clients; any other peer [may be a proxy](nbd-server-taken-for-client.md). The records of those two tools are removed when they exit, because their requests end with them.

Accepting QEMU's read of the socket instead was rejected: it would not cover requests in flight. The exit of an unknown peer proves nothing, because a proxy's
client outlives it.

**Test.** `tests/cluster/test_resend_evidence.py`. It has an expected failure for each case below.

**Cost.** Behind a proxy, or with another NBD client, a write that repeats one of the last 512 of a lost connection now fails if the range was read and
overwritten. That can hit a file system behind a proxy.

## What remains

**A new write that equals an unconfirmed one of a live client.** The daemon sends the reply to A and crashes. Then come a read, B, and A. If the client lacks
the reply, the second A is a resend, and applying it shows A, B, A. If it has the reply, the second A is new, and must be applied. The bytes are the same, and
no wait adds any. Recording more does not help, because the crash can fall between the delivery and its record. For a reply in flight to a remote client,
the error is the only answer that is never wrong data. The expected failure is not that case: its local QEMU has read the reply, and another process repeats the write.

**A resend after an equal write and its window.** An unconfirmed A is read, and then come A, B and A. Either later A can be the resend;
[resent-writes.md](resent-writes.md#an-equal-write-before-the-resend) has both histories. An error would be safe. It would last until the client exits
or the export gets a new name, and until then that range could not be discarded again, nor a bitmap return to that content. It was not built.

**An NVMe/TCP proxy on the same machine.** A TCP socket has no peer process to query. Searching all processes for the socket's inode could tell Linux's driver
from a proxy, and was not tried. Ignoring the socket for all hosts would bring back [the failures of idle file systems](unconfirmed-writes-of-idle-host.md).
