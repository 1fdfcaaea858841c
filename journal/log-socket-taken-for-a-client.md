# A program's log socket made it a possible proxy

**Found by** a tester, which is a model.

**Symptom.** A libnbd program wrote to a shared export, and exited without `NBD_CMD_DISC`. After a read and an overwrite, an equal write got `EIO`.
The program had a Unix socket as its output, like each systemd service, or a pipe as its input.

**Cause.** Any such channel could lead to a client of the program's own, so neither its read of a reply nor its exit confirmed the write.

**Fix.** A socket that is only the standard output or error, and is neither accepted nor TCP, is ignored. A relay on its standard streams also has the standard input.

**Not fixed.** A program between two pipes looks like such a relay, as behind `ssh`. Trusting it would let a resend replace another node's write,
[which is worse](nbd-server-taken-for-client.md#why-no-rule-serves) than the error.

**Test.** `tests/cluster/test_libnbd_clients.py` has the fixed case, the relay, and the pipe as an expected failure.
