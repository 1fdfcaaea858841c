# `detach` removed a device that was mounted through a loop device

**Found by** a tester (a model), with `mount -o offset=N`. The next fsync failed.

**Cause.** The only check was an exclusive open, and a loop device does not claim its backing device.

**Fix.** The check also reads the backing files of all loop devices in sysfs.

**Test.** The end of `test_restart_beside_a_failed_nbd_device_keeps_the_others_working`. **Cost.** None.
