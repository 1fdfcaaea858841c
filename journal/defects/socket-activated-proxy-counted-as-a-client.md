# A socket-activated proxy counted as a direct client

**Found by** a tester, which is a model.

**Symptom.** The proxy had its own network namespace, and an inherited listener. After its crash, QEMU's resend replaced newer data.

**Cause.** The daemon looked each socket up in the tables of the process's namespace, and ignored one that none of them had. That also hid a vsock listener.

**Fix.** A socket that cannot be identified counts as a listener. To identify more, the daemon also reads the datagram tables, and those of process 1, from which a
service inherits its output.

**What failed.** An existing test broke, because pytest's process is itself a libnbd client and had leaked sockets in the namespaces of earlier tests. The harness now
releases those.

**Cost.** A libnbd program or an emulator with an unbound or reset socket, or one of another family or namespace, is a possible relay.

**Test.** `test_write_of_a_program_with_a_listener_of_another_network_namespace_may_be_resent` in `tests/cluster/frontend/test_libnbd_clients.py`.
