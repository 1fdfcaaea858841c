# A resend behind a half-open relay missed its unparsed original

**Found by** a tester, which is a model, with QEMU, socat and a firewall's reset.

**Symptom.** The original waited behind its connection's limit of 64 MiB while QEMU reconnected. The resend then counted as a new write, and reads returned A, B, A.

**Cause.** A record applies to the connections that opened after its command arrived, and the daemon took the time of parsing for that. The resend could also be parsed
first, so that the late original replaced the client's next write.

**Fix.** A new connection marks the unread input of each one that it may replace, and those commands count as earlier. It starts no command, and takes no memory
budget, until they are parsed. An incomplete command does not delay it, because its rest may never come. A planned restart saves the marks.

A half-open relay may never read its replies, which would pause the old connection for ever. So after 5 s without progress, the daemon fails the writes in its marked input.
The first version closed that connection, which broke the test of a client that only reads its replies late.

**Cost.** A new relayed connection waits while an older one is at a limit, in an outage for that one's timeout. A relayed client that has 64 MiB of replies unread for 5 s
gets `EIO` for its unread writes if another connects meanwhile.

**Not fixed.** An idle relayed connection looks like a half-open one, so its last write can fail an equal one of a later client. A timeout would let the resend of a paused
client through, and NBD has no request by which a server can probe its client. The log message now names that case.

**Tests.** In `tests/cluster/frontend/test_open_connections.py`: `test_resend_fails_if_its_original_was_unparsed_at_the_reconnect`,
`test_unparsed_original_does_not_replace_the_write_after_its_resend`, and the expected failure `test_idle_client_of_a_relay_fails_no_discard_of_a_later_one`.
