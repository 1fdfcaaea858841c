# After a daemon crash, IO had no timeout until a manager answered

**Found by** a model that reviewed the simulator's exemptions.

**Symptom.** The daemon crashed while no manager was reachable. The kernel and QEMU held their requests for the whole outage, although the timeout was 10 s.

**Cause.** An export needed its resumed attachment before it recovered its device or accepted a connection.

**Fix.** If no manager has answered after 2 s, the export starts on a `PendingAttachment`, built from the saved record. To the front ends and the resend rules it is an
attachment that reaches nobody. Once the manager's answer is saved, it forwards to the real one, and the waiting requests continue. One timeout covers
the wait and the IO. In the first 5 s of the process it counts from the start, because the client may have held the request since the crash. An export that cannot resume
anyway loses its device after those 2 s.

**Rejected.** Failing the export at the timeout: it would stay failed after the managers' return. Using the old attachment: its writes are not fenced (F1).

**Cost.** Such an outage now gives `EIO`, which can abort a file system's journal; `--io-timeout never` keeps the wait. A new request in those 5 s can fail after 5 s.
The state has one more field, the volume's size, and a resize saves it.

**Not fixed.** `detach` and a planned restart are refused until a manager answers. IO still waits without a timeout if the state is that of an earlier release or cannot be saved,
for a shared export [after a planned restart](preempted-write-landed-while-a-manager-was-late.md),
and on the sockets if the command line adds a volume or changes a mode.

**Tests.** In `tests/cluster/frontend/test_resume_faults.py`, `test_io_after_a_crash_without_a_manager_ends_within_its_timeout`, which was an expected failure, and the three after it.
`test_io_of_devices_times_out_after_a_crash_until_a_manager_returns` in `tests/guest/test_systemd_units.py` covers the kernel devices.
`test_devices_survive_a_crash_during_a_manager_outage` required IO to outlast an outage of 100 s, so its daemon now has `--io-timeout never`.
