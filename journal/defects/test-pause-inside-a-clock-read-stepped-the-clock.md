# A test's pause inside a clock read stepped the clock back

**Found by** CI, in which `test_write_of_an_expired_controller_replaces_no_later_one_after_a_pause_with_the_targets` passed once although it is expected to fail.

**Cause.** The test hides a pause by giving libfaketime a negative offset while the processes are stopped. libfaketime reads the real time first, and then its offset.
A process that was stopped in between saw its clock 6 s in the past once, and the daemon took the step back to the present for a pause.
With such stops forced, 1 of 15 runs under load showed it, and none of 8 that avoided them. The log of CI fits, but cannot prove that cause.

**Wrong guess.** Any such stop would do. Without load none of 11 did: the clock read must also be that of a reply.

**Fix.** `pause_between_clock_reads` repeats the stop until every thread is in a system call and the offset file is closed. The set-up also waits for the restarted
targets, without which `volume create` failed once under load. The assertions are unchanged.
