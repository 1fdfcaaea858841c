# A daemon crash under an idle file system failed later writes

**Found by** a tester, which is a model.

**Symptom.** ext4 on an exclusive `nbd-device` or NVMe export was idle for 3 s when the daemon was killed. Later a bitmap returned to its earlier content, that
write got `EIO`, and the journal aborted.

**Cause.** The socket was polled for delivery only after a discard or an overwrite. Linux reuses no tag soon, so the last full queue of writes stayed
unconfirmed, and the crash abandoned it.

**Fix.** Every reply to a write schedules a poll, after 10 ms.

With that alone, ext4 on an `nbd-device` still failed. A reused cookie turned the polls off, as a guard against proxies, and Linux reuses one now
and then. That rule no longer applies to a peer that is known to be Linux or libnbd.

**Test.** `ResendTest.DeliveredWriteOfAnIdleClientDoesNotOutliveACrash`, and its counterpart in `tests/cluster/test_resend_evidence.py`.

**Cost.** At most 100 polls a second for each session that writes, of 3 to 8 system calls each. The writes of the last 10 ms before a crash can still fail a
later equal write; see [resend-evidence.md](resend-evidence.md).
