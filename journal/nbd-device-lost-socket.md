# A signal to a writer hung an `nbd-device`

**Found by** a tester, which is a model.

**Symptom.** On Linux 6.12, large direct writes of processes with a timer made the driver log "Unexpected reply". All IO of the device then hung, with the
export `ok`.

**Cause.** After a signal interrupts a blocked send, the driver continues under another tag, and drops the socket at the reply. The daemon supplied a socket
only at its start.

**Fix.** The driver's socket has a send buffer for its whole queue, so that no send blocks. If the connection ends anyway, the daemon supplies a new socket, and
F5 checks the resends.

**Test.** `tests/guest/test_device_connections.py`.

**Cost.** While the daemon does not read, the kernel holds a copy of the queued writes: up to 160 MiB for each device.
