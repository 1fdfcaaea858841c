# A libnbd proxy that listened after its connect counted as a direct client

**Found by** a tester, which is a model.

**Symptom.** The proxy crashed before it forwarded a reply, and QEMU's resend replaced newer data.

**Cause.** Only a QEMU emulator was inspected again after the handshake.

**Fix.** A libnbd program is too, before a write, if its count of descriptors has changed. `--nbd-peers direct` now ends that check for both.

A proxy that serves its client through pipes has [a later fix](libnbd-proxy-with-pipes-counted-as-a-client.md).

**Cost.** One `stat` for each write of such a program, or a listing of its descriptors before Linux 6.2; `fio` and `nbdcopy` are exempt. A libnbd program that opens a
TCP socket later becomes a possible relay, as one that had it at the handshake does.

**Tests.** In `tests/cluster/frontend/test_libnbd_clients.py`: `test_write_of_a_program_that_listens_after_its_connect_may_be_resent`.
