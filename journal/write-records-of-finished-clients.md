# Nine fio runs failed a shared export

**Found by** a tester, which is a model.

**Symptom.** After 129 fio jobs, a shared export failed for all its clients.

**Cause.** fio sends no `NBD_CMD_DISC`, and a shared export does not accept the read of a socket as evidence. Each job left 512 records that never expired, and
the export fails above 65,536.

**Fix.** At a close, the records whose replies were read from the socket are marked. They still apply. At the limit, the oldest of them are removed first.
Expiring all records by age was rejected, because a paused client can resend at any time.

**Test.** `test_clients_that_exit_without_a_disconnect_do_not_fail_the_export` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** At 65,536 records, a reply that nbdkit or an NVMe proxy dropped is forgotten, and on an exclusive export that of any proxy. On a shared export,
unidentified NBD peers still count towards the failure (`SharedExportMayNotEvictTheRecordOfAPossibleProxy`), as do all clients that end with replies unread. The mark is a spare bit of the saved record.
