# After a daemon restart, IO had no timeout

**Found by** the simulator, whose check and the manual were then relaxed, and again by a tester (a model): a read had no reply in 40 s.

**Cause.** The manager answered a resume only after the fence of the old attachment, which needs the volume. Until then the daemon had no export, read
no request, and refused a detach or restart.

**Fix.** The manager answers at once if the node awaits the fence itself. The attachment holds each IO until that fence is complete or the IO's timeout has
passed, so F1 holds as before. The export is otherwise a running one. The simulator's G5 check counts this time again.
A wrapper around the attachment was rejected: its wait and the IO would each have had a timeout.
The first version reported the resumed attachment as an unfenced peer, so safe resends failed. `test_devices_recover_from_each_restart` showed that.

**Test.** `test_unavailable_volume_does_not_delay_the_other_exports`.

**Cost.** One optional field, one more manager call for each resume, and one branch for each IO.

**Not fixed.** Until a manager answers, IO still waits, because an error would end the file systems of healthy volumes. A planned restart is refused
without a manager, so this takes a crash or a loss of the managers just after the check. G5 omits that time. An older manager answers only after the fence.
`test_io_after_a_crash_without_a_manager_ends_within_its_timeout` shows it.
