# Nine fio runs failed a shared export

**Found by** a tester, which is a model.

**Symptom.** After 129 fio jobs, a shared export failed for all its clients.

**Cause.** fio sends no `NBD_CMD_DISC`, and a shared export does not accept the read of a socket as evidence. Each job left 512 records that never expired, and
the export fails above 65,536.

**Fix.** At a close, the records whose replies were read from the socket are marked. They still apply. At the limit, the oldest of them are removed first.
Expiring all records by age was rejected, because a paused client can resend at any time.

**Test.** `test_clients_that_exit_without_a_disconnect_do_not_fail_the_export` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** The mark is a spare bit of the saved record.

At first the limit also removed the records of possible proxies, and all that an equal write had matched. A later review showed that either lets a resend through.
Now only a direct client's delivered records, and matched ones that can fail nothing, are removed (`ExportMayNotEvictTheRecordOfAPossibleProxy`,
`ExportFailsInsteadOfForgettingAWrite`). The others fail the export at [a higher limit](records-of-remote-hosts.md): after 2,048 connections through a proxy with 512 writes each.

## Errors with no fault

Another tester, also a model, got `EIO` on a shared export from successive jobs of one `fio --thread` process, and after an `nbdsh` with a piped standard input.
Only the exit of a direct client removed such records: fio had not exited, and the pipe made `nbdsh` a possible proxy. libnbd completes a request as it reads the
reply, so the close of a direct libnbd client now confirms the replies that it has read, and that pipe is ignored. Other programs may buffer a reply and drop it,
so their records stay. `tests/cluster/test_libnbd_clients.py` shows both cases.

**Not fixed.** A daemon that cannot inspect fio, as in a container, still fails those writes on a shared export. It cannot tell fio from a proxy that has dropped a reply,
[whose resend](nbd-server-taken-for-client.md#why-no-rule-serves) would replace another node's write. That case is an expected failure.

The first rule missed the same shell as `python3 -m nbd`, which a further tester noticed. The test now covers both commands.
