# A planned restart beside a failed nbd-device deadlocked the node

**Found by** a tester (a model). A program kept writing to a fenced `nbd-device`. After `daemon restart`, every NBD device hung, and
SIGKILL did not end the daemon.

**Cause.** The new process disconnected the device while its inherited socket was open and unread. The driver's sender was blocked on
that socket, and the disconnect waited for it with the lock of all generic netlink commands.

**Fix.** An export closes its inherited sockets before it removes its device. That also covers SIGTERM during a resume.

**Test.** `test_restart_beside_a_failed_nbd_device_keeps_the_others_working`. **Cost.** None.
