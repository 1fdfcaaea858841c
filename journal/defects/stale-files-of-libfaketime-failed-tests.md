# Stale files of libfaketime failed tests after a reuse of process ids

**Found by** a run of CI, in which a daemon refused its own socket in `test_export_resumes_after_a_day_without_a_manager`.

**Cause.** libfaketime creates two files in `/dev/shm` that are named after the process id, and a killed process leaves them. A later daemon with that id
computed another id for the unchanged socket file, whose modification time libfaketime fakes. The `faketime` command refuses to start in that case.

**Evidence.** 4 of 329 restarts with libfaketime failed, each with files over an hour old for its id, and none of 1,959 without libfaketime.
With such files for every id, two more tests failed. They may also explain [an unexpected pass](test-pause-inside-a-clock-read-stepped-the-clock.md), although that test still failed as expected with them.

**Wrong guess.** A race in the daemon's saved state.

**Fix.** The tests remove the files of the new process's id before it loads libfaketime. 1,292 restarts then passed. No assertion has changed.
