# Each planned restart leaked a file descriptor

**Found by** a tester (a model): 20 more open files after 20 restarts.

**Cause.** `/proc/self/cmdline` was open without `O_CLOEXEC` at the exec. **Fix.** It is closed first.

**Test.** `test_restart_leaves_no_file_of_the_previous_process_open`. **Cost.** None.
