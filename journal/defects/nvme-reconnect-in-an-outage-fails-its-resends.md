# A reconnect of Linux NVMe during an outage fails its resends

**Found by** a tester, which is a model. **Not fixed.**

**Symptom.** An export had `--io-timeout never`, and its host the udev rule's timeout of a day. The daemon crashed during an outage, and a waiting write got `EIO` after 165 s.

**Cause.** The kernel's log shows five reconnects that each fail after 30 s. That is `nvme_core.io_timeout`, which the rule does not change. Each uses one retry of the write.

**Rejected,** without being built:

- Raising the module's timeout from the package. It also applies to the machine's own drives.
- Holding the host's Connect until the stalled groups answer. That saves the retries, but the host then has no IO to the available groups either, and `ctrl_loss_tmo` removes the whole
  device in the end. Now only the stalled requests fail.

**Test.** `test_nvme_write_outlasts_an_outage_that_continues_after_a_reconnect` in `tests/guest/test_device_io_timeout.py` is the expected failure.
