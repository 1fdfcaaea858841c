# A resend from a deep queue, or beside an open connection, replaced newer data

**Found by** a tester, which is a model. The manual had excluded both.

**Symptom.** Reads returned A, B, A if the client had more than 512 replies unread, or resent before it closed its old connection.

**Cause.** A reply counted as received after 512 later ones, although the socket showed that it was unread. Only a relay's open connections were searched for an original.

**Fix.** The 512 later replies confirm a write only if the peer has also read its reply. The unconfirmed writes of a direct client apply to each connection that the same
process opens after them.

**Rejected.** A pause at 512 unread replies deadlocks a client that sends everything before it reads. Applying the records to other processes would fail their discards
beside any paused client.

**Left for later fixes,** of [the relay](resend-from-behind-a-buffering-relay-replaced-newer-data.md) and [the expiry](write-record-expired-behind-nbdkit.md):

- A relay that reads more than 512 replies for a client with a deeper queue. The daemon cannot see that buffer.
- The expiry. A record that an equal write has matched ends after 10 minutes, so QEMU behind nbdkit can resend after a longer pause. Keeping the record until the detach
  would end that. But nbdkit's `NBD_CMD_DISC` confirms nothing, so with no fault each later client's repeat of that write would then fail until the detach too. No other
  end for that error was found.

**Cost.** A system call for about every 512 replies of a busy connection. A client that leaves over a million write replies unread, and closes, fails the export.

**Tests.** In `tests/cluster/frontend/test_open_connections.py`: `test_resend_of_a_write_before_many_unread_replies_fails` and
`test_resend_beside_the_open_connection_of_its_original_fails_until_that_reply_is_read`.
