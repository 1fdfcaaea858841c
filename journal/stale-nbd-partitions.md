# A reused NBD device had the partitions of its previous volume

**Found by** a tester, which is a model.

**Symptom.** On a node without udev, the first write to `/dev/nbd0p2` of a new `nbd-device` landed at the offset of the previous volume's partition, inside another one.

**Cause.** Linux keeps the partitions of a disconnected NBD device, and reads the table again only when the whole device is opened. udev does that at once.

**Fix.** Before it connects a device, the daemon opens the disconnected ones that have partitions, which removes them with no IO. If the new device still has some, because it
was released in between, the daemon opens it before the attach returns. At first it did only that, and a tester showed that the attach of an unavailable volume then took over 45 s.

**Test.** `test_reused_nbd_device_has_no_partition_of_its_previous_volume` and its neighbour in `tests/guest/test_device_isolation.py`.

**Cost.** In the second case, the attach waits for the reads of the table, and for their timeouts if the volume is unavailable.

Another tester, also a model, showed that a crash before that open left the old partitions on the resumed device. The index is now saved only after the open, and a daemon
that [finds the device without it](nbd-device-left-by-crash.md) opens it too.
