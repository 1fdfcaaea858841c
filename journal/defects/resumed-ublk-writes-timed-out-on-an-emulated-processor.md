# Resumed ublk writes timed out on an emulated processor

**Found by** a model that reviewed the tests: one had been switched to `no_encrypt`.

**Symptom.** 48 MiB of writes waited for a bandwidth limit through a planned restart. Once the limit was removed, some failed. The suspect was a handshake that timed out.

**Cause.** The processor. The emulated daemon encrypts two copies at 2.5 to 5 MB/s, depending on the host's load, and the removal of the limit starts all timeouts at once.

| Run | Result |
|---|---|
| Quiet host, without a restart | The slowest write took 9.83 s, of which 0.3 s in the network and 8.4 s behind the others |
| Quiet host, with a restart | 9.93 s. The number of connections stayed the same. |
| Busy host, without a limit or restart | 19.1 s for all, and 17.5 s with the daemon of release 1.1.0 |
| Busy host, the original test | Writes failed, and the log had no failed connection |

**No fix.** The restart has no part in it, and a request that cannot complete within its timeout has to fail. The row has left the known issues.

**Test.** `test_throttled_requests_do_not_delay_a_planned_restart[encrypted]` has the same writes and restart. It raises the limit to 1 MiB/s instead of removing it, so its result
does not depend on the host's load.
