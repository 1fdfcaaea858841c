# A daemon crash during a ublk partition scan blocked the device until a reboot

**Found by** a model, by reading the driver, and confirmed in a Linux 6.12 guest ([node-recovery.md](node-recovery.md)).

**Cause.** `START_DEV` holds the device's mutex while it reads the partition table. When the server dies, the driver keeps that read
for a recovery, which needs the mutex.

**Fix.** The start no longer scans. The device helper starts the device under a cgroup device program that denies block devices to that
one process, so the kernel's open for the scan fails. The daemon then recovers the device, and a helper scans it with `BLKRRPART`, which
does not take the mutex. After a crash, the next daemon finds the device by its instance id, deletes it and creates another.

The first fix only made the helper serve the scan, and failed when the helper was killed too. It still applies, with a warning, where the
program cannot be attached: without cgroup v2, or where `bpf` is forbidden. The driver's own way to suppress the scan, an unprivileged
server, was rejected because it is permanent, and `fdisk` could not reload the table.

**Tests.** `test_crash_during_a_partition_scan_leaves_no_blocked_device`, which kills the daemon or all processes of the unit, and
`test_new_ublk_device_has_its_partitions`. `test_kill_during_a_partition_scan_without_bpf_leaves_no_blocked_device` is expected to fail.

**Cost.** Each ublk attach includes one recovery of the device, and one more helper process.
