# A crash during an `nbd-device` resize stalled the other devices on a later kernel

**Found by** a reviewer, which is a model, on Linux 7.2.

**Symptom.** After one daemon crash during a resize, the node's other `nbd-device` waited for 10 minutes, and then failed its IO. On 6.12 it continued after 4 s.

**Cause.** The [guard](front-end.md#a-daemon-crash-during-the-resize-of-an-nbd-device-stalled-all-such-exports-for-40-s) applied only to 6.12, and every other kernel counted as one
whose resize does not wait for requests under the netlink lock.

**Fix.** Only 6.1 counts as such. On any kernel but these two, the device keeps its size until the next attach, and the daemon logs why. `--force-nbd-resize` applies the guard there.

**Rejected.** The guard on every later kernel. It needs a write to sysfs that keeps the queue frozen while the resize starts its own freeze. Later kernels are moving those writes
under the lock of the queue limits, or dropping their freeze. The resize could then start after the queue has admitted new requests, and the daemon would learn that only under the lock.

**The same mistake elsewhere.** The only other test of the release enables a workaround of NVMe/TCP below Linux 6.5, and is unchanged.

**Cost.** Other kernels lose the resize of an attached `nbd-device`.

**Tests.** `NbdResizeMethodTest`, and `tests/guest/test_unknown_kernel.py`, in which `setarch` changes the release. The fix was not run on Linux 7.2.
