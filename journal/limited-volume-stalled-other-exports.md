# Reads that waited for one volume's limit stopped all NBD exports

**Found by** a tester, which is a model.

**Symptom.** With 40 connections that read 32 MiB each from a volume with a bandwidth limit, a read of another volume took over 33 s.

**Cause.** All exports share the server's total of 1 GiB, at which no connection started a request.

**Fix.** An export that holds less than 32 MiB may start a request at any total, and so may a handshake.

That let 33 such exports hold the total for good. Another tester, also a model, showed that NVMe admin queues were then not read, so the keep-alive timeout of an unrelated
controller expired. Every connection without a session may now start a request while it has no unsent reply.

**Test.** `test_reads_that_wait_for_a_limit_stall_no_other_export` and `test_reads_that_wait_for_limits_stall_no_nvme_admin_queue` in `tests/cluster/test_node_memory_limits.py`.

**Cost.** Each export can hold up to 64 MiB beyond the total, and each admin queue one reply.
