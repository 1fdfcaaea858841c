# `nbd-client -nonetlink` counted as nbdkit after the upgrade from 1.1.0

**Found by** a developer, which is a model, as the remainder of [the fix for netlink](upgraded-nbd-client-counted-as-nbdkit.md).

**Symptom.** After the upgrade and a crash, a write that repeated one of the device's last 512 got `EIO`.

**Cause.** The process that has connected exits, and its child starts the device, so the device's process id is not the peer's.

**Fix.** That child keeps the socket open until the device ends, as the source of nbd-client shows. An exited peer now also counts as Linux if the process of an NBD device has the other end
of the connection. That needs the `unix_diag` module.

**Rejected.** Recognizing Linux by its cookies. That does not exclude a relay in between, and their layout depends on the kernel's version.

**Cost.** None.

**Tests.** `test_connection_that_an_exited_nbd_client_has_given_to_the_kernel_stays_direct` in `tests/cluster/frontend/test_daemon_upgrade.py` failed without netlink.
`tests/guest/test_upgraded_nbd_client.py` was the expected failure. Its imitation of nbd-client closed the socket, and no longer does.
