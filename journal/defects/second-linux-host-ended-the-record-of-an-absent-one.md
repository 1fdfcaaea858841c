# A second Linux host ended the write record of an absent one

**Found by** a review by a model, as the remainder of [an earlier fix](linux-record-expired-while-its-host-was-away.md).

**Symptom.** One host lost a reply, and was away for over 10 minutes. Another repeated that write, and was refused. The first host's resend then replaced newer data.

**Cause.** A matched record of Linux expired once any Linux client of its protocol had been connected for 10 minutes.

**Fix.** Only the record of the export's own ublk device or `nbd-device` expires, and only while that device is connected. An export has at most one. The records of NVMe hosts and
of `nbd-client` stay, like those of QEMU, and apply within each later resend window. A spare bit of the record marks the device, so records of earlier releases stay too.

**Rejected.** A host identifier in the record, which has no room for one. No expiry at all, which would cost the devices their file systems' equal writes for nothing.

**Cost.** For those hosts, a write in the first 5 s and 129 requests of a new controller can get an error as a repeat at any later time, instead of for 10 minutes. Their
records count towards the limit of 1,048,576 until the detach. A record that matches any data still expires: its write never started, so its resend takes effect only once.

**Tests.** `ResendTest.MatchedRecordWaitsForALinuxHostBesideAnotherThatHasLongBeenConnected` and `MatchedRecordOfAnNbdDeviceExpiresOnlyWhileThatDeviceIsConnected` failed before the fix.
