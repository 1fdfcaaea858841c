# A target that had moved to another machine ended remote NVMe controllers

**Found by** a tester, which is a model. It was a regression from [the measurement of hidden pauses](nvme-write-started-after-a-pause-of-the-machine.md).

**Symptom.** A target restarted with a monotonic clock that was a day ahead, and the daemon closed a controller although it had never paused.

**Cause.** The bound of a clock belonged to the target's name.

**Fix.** It belongs to the shard's address. A jump of over 10 minutes across a restart of the target sets a new bound, and is no pause.

**Rejected.** A new bound at every restart. A rolling restart during a pause would then hide it.

**Cost.** A pause of over 10 minutes is unseen if all replicas of the group have restarted during it. A smaller difference of uptimes still makes remote hosts reconnect once.

**Test.** `test_target_on_a_machine_with_a_longer_uptime_ends_no_controller` in `tests/cluster/frontend/test_target_clocks.py`, which the tester saw fail.
