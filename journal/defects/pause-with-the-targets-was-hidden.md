# A pause of the daemon's machine together with the targets was hidden

**Found by** a tester, which is a model. It was what remained of [the targets' clocks](nvme-write-started-after-a-pause-of-the-machine.md).

**Symptom.** The machines of the daemon and of a group were paused beyond a remote NVMe host's keep-alive timeout. Afterwards, a write of that host replaced a later one.

**Wrong guess.** That no process can then tell that time has passed. A reviewer, which is a model, stopped a QEMU guest for 14 s: its monotonic clock advanced by 0.5 s,
and its RTC by 15 s.

**Fix.** The pause meter keeps one more bound, for a reference clock: the hypervisor's PTP clock, else the RTC, or `CLOCK_BOOTTIME` without a hypervisor. It uses the
arithmetic of the targets' bounds, so a pause that both show counts once. The clock can only end a controller sooner, so no fence, epoch or version depends on it. A hypervisor
can stop the RTC with its guest, so without a PTP clock a new writable export for remote hosts needs `--reference-clock`.

The reading must follow the reply that has fixed a write's order, because the newer write can be microseconds older. All writes of one batch of such replies share it.

| Rejected | Why |
|---|---|
| A periodic reading | The old write starts directly after the pause, before the next reading. |
| Writes wait for the next periodic reading | It adds a millisecond to each write of a shared export, to save a system call. |
| The TSC, or the RTC's interrupt | A restored guest gets its old TSC, and the interrupt races with the write. |

**Cost.** None for local clients, and no system call without a hypervisor. In a virtual machine, an exclusive export with one remote writer reads the clock for each Keep Alive.
A shared one reads it once for each batch of token replies, which at queue depth 1 is once for each write outside a range lock. That was not timed. A forward step of the
clock can cost a reconnect. A clock that fails after the start is logged, and leaves only the targets' clocks.

**Tests.** `test_write_of_an_expired_controller_replaces_no_later_one_after_a_pause_with_the_targets` was the expected failure. `/proc/uptime`, which libfaketime does not stop,
stands for the hypervisor's clock, and its resolution of 1 s needs a pause of 7 s in place of 6 s. `ReferenceClockTest` counts the readings. `tests/guest/test_paused_machine.py` covers the
refusal and the RTC. No test has a PTP clock, because the guests run without KVM.
