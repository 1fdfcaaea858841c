# A write record expired before a resend from behind nbdkit

**Found by** a tester, which is a model.

**Symptom.** QEMU behind nbdkit lost a reply and was paused. Another client repeated that write, which was refused. QEMU's resend, over 10 minutes later, replaced newer data.

**Cause.** A record that an equal write had matched expired after 10 minutes if its client has a resend window. Only Linux stops resending after that time.

**Fix.** A record now says whether its client is Linux, and [only those expire](linux-record-expired-while-its-host-was-away.md). The records of earlier releases lack the bit, and do not.

An [earlier attempt](resend-from-a-deep-queue-replaced-newer-data.md) stopped because the error of a valid repeat behind nbdkit would then have no end. It has two: such a
record still applies only within a resend window, and once it has failed a write, the next attach drops it and takes a new export name. Without the second, the next export
inherited the record, and with it the error.

**Cost.** Behind nbdkit, a repeat in the first 5 s and 513 requests of a connection can get `EIO` until the next attach, instead of for 10 minutes.

**Test.** `ResendTest.ResendBehindNbdkitFailsAfterAnEqualWriteAndALongPause` was the expected failure.
