# A start that was killed early made the next one delete the write records

**Found by** a tester (a model). `serve` was killed while it waited for its second volume. After the next start, a resend replaced
another node's write.

**Cause.** The socket did not exist yet, and its absence was taken for the operator's statement that all clients had stopped.

**Fix.** The records are deleted only if the state names a socket file that the daemon had created.

**Test.** `test_start_that_is_killed_before_it_listens_deletes_no_write_record`.
The tester's script now stops in its set-up, which asserts that the socket file is absent: its client is interrupted, so the file stays.

**Cost.** None.
