# A program's log socket made it a possible proxy

**Found by** a tester, which is a model.

**Symptom.** A libnbd program wrote to a shared export, and exited without `NBD_CMD_DISC`. After a read and an overwrite, an equal write got `EIO`.
The program had a Unix socket as its output, like each systemd service, or a pipe as its input.

**Cause.** Any such channel could lead to a client of the program's own, so neither its read of a reply nor its exit confirmed the write.

**Not fixed.** An attempt ignored a socket that is only the standard output or error. Another tester, also a model, then lost a write behind a relay with one process for
each direction, whose connecting process has nothing else. That [is worse](nbd-server-taken-for-client.md#why-no-rule-serves) than the error, so the change was undone.
A program between two pipes looks like a relay too, as behind `ssh`.

The same tester showed that such a relay was never recognized if its output is a pipe. Counting that pipe would give the error to every `program | tee`, with no fault.
The daemon now [finds the relay's other process](relay-with-an-output-pipe.md) instead.

**Test.** `tests/cluster/test_libnbd_clients.py` has both errors as expected failures. `tests/cluster/test_forking_relay.py` has the relay.
