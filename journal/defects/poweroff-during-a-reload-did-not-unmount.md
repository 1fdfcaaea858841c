# A poweroff during a reload or a start of the daemon did not unmount

**Found by** a tester, which is a model, by reading the unit.

**Symptom.** The daemon stopped before the services that used its volumes, and left the file systems flushed but mounted. What a service wrote in its own stop was lost.

**Cause.** The wait and the unmount were the daemon's `ExecStop=`, which systemd skips for a unit that is reloading or starting.

**Fix.** They are the `ExecStop=` of `twinblock-unmount.service`, which the daemon's unit pulls in, and which stays active through reloads and crashes. It waits up
to 40 s for the daemon to be ready. `postinst` starts it beside a running daemon.

**Cost.** One more unit.

**Limit.** systemd restarts no daemon that has a stop job, so a crash during a shutdown, or in the second before it, still loses unsynced files.

**Test.** `test_poweroff_during_a_reload_unmounts_the_volume` in `tests/guest/test_stop_during_restart.py`. With the old units the journal needed recovery.
