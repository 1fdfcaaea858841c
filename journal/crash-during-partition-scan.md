# A daemon crash during a ublk partition scan blocked the device until a reboot

**Found by** a model, by reading the driver, and confirmed in a Linux 6.12 guest ([node-recovery.md](node-recovery.md)).

**Cause.** `START_DEV` holds the device's mutex while it reads the partition table. When the server dies, the driver keeps that read
for a recovery, which needs the mutex.

**Fix.** The device helper is the first server. It forwards the scan's reads to the daemon, fails them if the daemon has died, and exits
after the start. The daemon then recovers the device. After a crash, the next daemon finds the device by its instance id, deletes it and creates another.

**Tests.** `test_crash_during_a_partition_scan_leaves_no_blocked_device` and `test_new_ublk_device_has_its_partitions`.

**Cost.** Each ublk attach includes one recovery of the device.

**Not fixed.** The first run failed, because the existing test kills every process of the unit, and so the helper too. Whichever process serves
the scan can be killed, and no other can then take the mutex. Only a device without recovery or without partitions avoids that.
`test_kill_of_all_processes_during_a_partition_scan_leaves_no_blocked_device` shows it.
