# A test blamed a paused target for a write of its successor

**Found by** one failure of `test_paused_target_stops_writing_after_a_confirmed_move` on a busy machine. Its output was not kept, and 40 repetitions under load passed, so the link to this cause is inferred.

**Cause.** The test paused the new owner of a drive, read the drive, resumed the former owner, and expected no change. The harness only sends SIGSTOP, and a loop device completes started writes afterwards.
The new owner writes at about that time: in 3 of 4 measured runs, 28 to 74 ms after the status had shown the drive as up.

**Evidence.** With the new owner under load and the former one never resumed, the drive changed after the first read in 2 of 150 pauses.

**Fix.** The test waits until all threads have stopped and the loop device has no request in flight. The drive then changed in 0 of 150 pauses. Its assertion is unchanged.
