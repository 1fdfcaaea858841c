# Defects: addresses, resource limits and etcd

All were found by trying, on release 1.1.0, circumstances from public bug reports of other block stores, or by reading for the same kind.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A host name with an unusable IPv6 address never connected. | The first address used the whole timeout, or its failed `bind` ended the attempt. | The next address starts after 250 ms. Addresses of another IP version than `source_address` are skipped. | `test_several_addresses.py` |
| A listener failed if the first address of its name was not local. | Only that address was tried. | It takes the first local one. | The same |
| `http://[fd00::1]:2379` never connected. | The URL parser of cpp-httplib 0.11 takes it for a host name. | The client gets the host and port separately. | `test_etcd_installations.py` |
| With the gateway off, or unable to use its certificate, the log had only an HTTP status. | No diagnosis | The log and the status name the setting. | The same |
| `cluster up` passes a flag that etcd 3.7 lacks. | etcd 3.6 renamed it. | The name follows `etcd --version`. Only a mock of 3.7 was run. | The same |
| No manager led on etcd 3.4.16 with large records. | Its gateway refuses replies over 4 MiB. | A refused page shrinks to a quarter. A refused watch restarts the copy. | `CopiesTheKeysThroughAGatewayThatLimitsItsReplies` |
| A thread limit aborted all managers. | An uncaught exception in the lookup of an etcd host | The lookup is repeated later. | `EtcdHostTest` |
| A thread limit failed a healthy drive. | io_uring cancels a request for which it cannot create a worker. | `ECANCELED` and `ENOMEM` are retried. `ENOMEM` of a sync is not, because it may be the only report of a lost write. | `ThreadLimitDeathTest` |
| A failed allocation aborted the process. | No handler | The thread retries for 30 s, which its peers see as a pause. In the library, this covers only IO buffers and coroutine frames. | `test_resource_limits.py` |
| `--check` accepted `${POD_IP}`, a CIDR suffix, `eth0`, and `0.0.0.0` as `advertised_host`. | No validation | Every host is validated. | `test_generated_configuration.py` |
| With a bind-mounted configuration, `drive add` formatted the drive, failed, and then needed `--force`. | A mount point cannot be replaced. | The file is rewritten unchanged before the format. Writing in place was rejected, because it is not atomic. | The same |

## A child that was forked during the first handshake could not connect

**Symptom.** `ChildrenForkedDuringAHandshakeOpenNodes` failed once on a busy machine: a child's attach hung until its alarm.

**Cause.** The compute thread registered its fork handlers at its first job. A fork that was already waiting for the event loop ignores such handlers, so it did
not wait for the job. The child then probably inherited a lock of OpenSSL; only its waiting event loop was seen in the debugger.

**Fix.** The handlers are registered when the program or library is loaded.

**Test.** That scenario, with a temporary sleep of 2 ms before the old point of registration: 2 of 29 runs failed before the fix, and none of 83 after it. Without
the sleep, 139 runs did not reproduce it.
