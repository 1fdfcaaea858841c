# A bandwidth limit failed a shared NVMe export

**Found by** a tester, which is a model.

**Symptom.** One `dd` of 40 MiB at a limit of 1 MiB/s made Linux reset the controller after 30 s, and the export failed.

**Cause.** Any NVMe connection that ended with a write in progress failed a shared export. That rule is older than F5.

**Fix.** The rule is gone, and F5 checks these resends, as it does for NBD. A write that is cancelled before its first transmission leaves a record that only an
abort can fail, so its resend is applied beside other nodes too.

**Test.** `test_throttled_writes_are_applied_after_a_controller_reset` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None. Linux still resets the controller every 30 s, and fails a command after five retries.
