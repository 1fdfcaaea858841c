# A kernel nbd-client counted as nbdkit after the upgrade from 1.1.0

**Found by** a tester, which is a model, in a guest with Linux 6.1.

**Symptom.** After the upgrade and a crash, a new write that repeated a completed one got `EIO`.

**Cause.** Release 1.1.0 saves no peer kind, and a peer that has exited since may be an nbdkit. `nbd-client` always exits after its handshake, so its replies were never confirmed.

**Fix.** Such a peer counts as Linux if `/sys/block/nbd*/pid` has its process id. That also corrects a connection that 1.2.0 has inherited.

`nbd-client -nonetlink`, whose child starts the device, has [a later fix](nbd-client-without-netlink-counted-as-nbdkit.md).

**Cost.** None.

**Test.** `test_connection_that_an_exited_nbd_client_has_given_to_the_kernel_stays_direct` in `tests/cluster/frontend/test_daemon_upgrade.py`, which imitates that file.
