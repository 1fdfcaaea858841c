# A crash of the daemon during `nvme disconnect` blocks the host's IO for a day

**Found by** a tester, which is a model.

**Symptom.** A read was in flight when the disconnect began, and the daemon was killed. Both stayed blocked, also after the daemon had returned.

**Cause.** Linux does not recover a controller that it is deleting, so only the timeout of the command ends it. The [udev rule](limit-exceeds-nvme-timeout.md) makes that a day.

**Not fixed.** The host never reconnects, so the next daemon cannot answer. A shorter timeout would again fail the writes that wait for a limit, with no fault.

**Test.** `test_read_ends_although_the_daemon_crashes_during_a_disconnect` in `tests/guest/test_nvme_host.py` is an expected failure. It passes with a timeout of 8 s.
