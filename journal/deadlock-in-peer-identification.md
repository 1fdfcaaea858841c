# The daemon deadlocked while it identified an NBD client

**Found by** a tester, which is a model.

**Symptom.** Every export hung when a program that had mapped files on one of the daemon's devices opened an NBD connection, or at a planned restart.

**Cause.** A regression from [the identification of peers](resend-evidence.md). The event loop read `/proc/PID/maps`, which waits for the peer's mmap lock. The peer held that
lock while it waited for IO that only this loop could serve.

**Fix.** A thread identifies every peer that is not known by name. Only that connection waits, and after 2 s it goes on as a possible proxy. A bounded wait on the loop
was rejected, because those of many connections would add up to a fence.

**Test.** `test_client_whose_mappings_cannot_be_read_stalls_no_export` in `tests/cluster/test_client_exit.py`.

**Cost.** A thread and a few milliseconds for each such connection.
