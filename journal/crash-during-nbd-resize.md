# A daemon crash during the resize of an `nbd-device` stalled all such exports for 40 s

**Found by** a model, in a Linux 6.12 guest ([node-recovery.md](node-recovery.md)).

**Cause.** The resize holds the lock of all generic netlink commands while it waits for the device's requests. After a crash nobody answered
them, and no device could reconnect until they had failed.

**Fix.** The resize no longer waits for the daemon. The daemon withholds the reply to one read, and starts a freeze through sysfs, which takes no
global lock and admits no new request. When that read is the only request left, a helper gets the socket and the reply. It starts the resize, and
sends the reply once that waits too.

**Test.** `test_crash_while_a_resize_holds_the_netlink_lock_fails_no_request`.

**Cost.** A resize reads the first block, and holds new requests for about 50 ms longer. Two branches for each NBD request.

**Not fixed.** The helper itself can be killed between its two steps, which are about 0.1 ms apart. The read then fails after 40 s, as before.
A freeze stays pending only while a request is in flight, so some process must answer one after the lock is taken, and any process can be killed.
`test_kill_of_the_helper_that_holds_the_netlink_lock_fails_no_request` widens that interval.

## A stall of 30 s after a crash

A tester, which is a model, killed only the daemon during a resize. The device waited for 30 s: the resize raises the request timeout to that, and Linux resends a request
only when its timer fires.

A build that kept the timeout at 2 s ended that stall, and was undone. While the helper holds the lock, an expired timer must fail its request, or nothing would end the wait
after a kill. With the helper delayed by 5 s, the kernel therefore shut the socket down and failed the device's requests
(`test_crash_while_a_resize_holds_the_netlink_lock_fails_no_request`). One timer is both the tolerated delay of the helper and the stall after a crash, and the stall is the lesser bug.
`test_nbd_device_resumes_at_once_after_a_crash_during_its_resize` is the expected failure.
