# A late Keep Alive renewed a controller after a pause of the machine

**Found by** a tester, which is a model. It was a gap in [the measurement of hidden pauses](nvme-write-started-after-a-pause-of-the-machine.md).

**Symptom.** 3 s after a renewal, the daemon's machine paused for 7 s of a controller's 8 s. A Keep Alive and a write were in its sockets afterwards, and the write replaced another node's.

**Cause.** The Keep Alive renewed the deadline before any target had revealed the pause, so only the pause itself counted.

**Fix.** A renewal is provisional until a target has answered a later probe. A pause that is revealed until then counts against the previous deadline too.

**Cost.** None.

**Test.** `test_late_keep_alive_renews_no_controller_after_a_hidden_pause` in `tests/cluster/frontend/test_target_clocks.py`, which the tester saw fail.
