# The new clock of a restarted target hid a pause, or was taken for one

**Found by** a review by a model, and the second symptom by a tester, which is a model too.

**Symptoms.** All replicas rebooted during a [hidden pause](nvme-write-started-after-a-pause-of-the-machine.md), and the write of an expired controller replaced a later one.
And a target that moved to a machine with up to 10 minutes more uptime ended healthy controllers.

**Cause.** The meter guessed. It took a jump across a restart for a pause up to 10 minutes, and any other change for no pause.

**Fix.** A clock that has jumped across a restart proves nothing. Remote hosts' writes wait until a target with an unchanged clock answers a later request. If none does within 1 s,
the daemon assumes a pause of a day, which ends its remote controllers.

**Cost.** Remote hosts reconnect once after all targets that answer have rebooted, or have restarted during a pause of any length.

**Tests.** In `tests/cluster/frontend/test_target_clocks.py`, `test_write_of_an_expired_controller_replaces_no_later_one_after_the_targets_got_new_clocks` and the second case of
`test_target_on_a_machine_with_a_longer_uptime_ends_no_controller` failed before the fix. `HiddenPauseMeterTest` had the guess as an assertion, and now has the wait.

## Not fixed: targets that are paused with the daemon

Their clocks agree with the daemon's, so the rule above finds nothing to doubt. The same holds for replacements at new addresses: doubting every new address would end all controllers
at each attach of a volume on other targets. `test_write_of_an_expired_controller_replaces_no_later_one_after_a_pause_with_the_targets` is the expected failure.

| Idea | Why it was not built |
|---|---|
| Ask every target and the manager before each write | A silent machine would stop all such writes, and a pause of the whole cluster stays hidden. |
| The later writer reports its clock to the target | It changes the data protocol, and fails if that node was paused too, or is a client of the same daemon. |
| Prove that the host still waits after the write's order is fixed | It needs no clock. But NVMe/TCP's only question to a host is an R2T, for data that it has not sent yet. The client would have to fix the order without the data, and a deallocation has sent all of its data. |
