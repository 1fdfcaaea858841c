# A crash during a stalled attach blocked the detach

**Found by** a tester, which is a model.

**Symptom.** The daemon was killed while the partition scan of `attach --io-timeout never` waited for an unavailable volume. The export stayed `resuming` for the whole
outage, which refused `detach --force` and each planned restart.

**Cause.** The resumption repeated the scan without the attach's limit of 10 s.

**Fix.** Both start a device through one function, which has that limit. A device that had started before the crash still waits. `attach --wait` no longer takes a resuming
export for a success, because its start can now fail.

**Cost.** None.

**Test.** `test_export_fails_if_its_partition_scan_stalls_again_after_a_crash` in `tests/guest/test_device_io_timeout.py`.
