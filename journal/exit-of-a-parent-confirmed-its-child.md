# The exit of a parent confirmed the writes of its forked child

**Found by** a tester, which is a model, on real processes.

**Symptom.** A program connected and forked. The child lost the reply to A, and the parent exited. Another client read A and wrote B. The child's resend succeeded: reads returned A, B, A.

**Cause.** The records belong to the process that connected. The daemon notices an inherited socket only at a write after that process has exited.

**Not fixed**, and no fix was tried. Once the socket is closed, nothing shows who shared it. A search at each write would cost milliseconds.
Ignoring the exit of every client that has children would give lasting `EIO` to ordinary programs.

**Test.** `test_resend_of_a_child_replaces_no_write_after_the_exit_of_its_parent` is expected to fail.
