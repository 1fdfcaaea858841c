# A valid write fails because it equals an unconfirmed one

**Found by** testers, which are models. **Not fixed.** Each case has a second history with the same input, in which the write is a resend that would replace newer data. One of the two must
get the wrong result, and the daemon chooses the error. In all of them, write A is answered, another client reads A and writes B, and a write equal to A arrives.

| Case | History in which it is new | History in which it is a resend | Why nothing else serves |
|---|---|---|---|
| A crash within 10 ms of the reply | The client read the reply just before the crash. | It had not read it. | The read leaves a trace only in the kernel's socket, which ends with the daemon. A check after each reply shortens the interval, but the client can always read after the last one. |
| A client ends behind nbdkit | It had its reply, and disconnected. | It lost its connection to nbdkit with the reply unread. | nbdkit sends `NBD_CMD_DISC` in both. The next connection comes from the same process, and names no client. |
| A possible relay closes without `NBD_CMD_DISC` | It was a client, such as fio in a container. | It was a relay, and died with the reply. | The daemon cannot inspect it. `--nbd-peers direct` supplies the fact. |
| A relayed client is idle | It has its reply, and the new connection is another client. | The relay keeps a dead connection half-open, and the client has reconnected. | The old connection is silent in both, for any time. NBD has no request from a server, and a reply without a request makes a live client close. |
| A connection ends within a command's header, and a reservation aborts the node's writes | The write is of a later client. | It is the command whose range never arrived. | The daemon has no byte that identifies that command, and a client other than Linux or QEMU may resend at any time. |

A wait helps in none: no further message has to come. Succeeding without writing is wrong for the new write, unless the range already has its data, and the daemon does succeed then.

**What could be narrowed.** The first case is ambiguous only for a remote client, or if all processes of the daemon die. After a crash of the daemon alone, a second process that holds
a local client's socket could see whether the reply was read. That [was not built](../decisions/resend-evidence.md#what-remains), so it is an open bug. The last case also covers complete commands that were unread at the close, because the connection was at its limit. Parsing them at the close would confine the
conflict to their repeats. It needs a second parser for each protocol, and was not built.

**Tests.** The expected failures, in the order of the table, are `test_write_whose_reply_is_read_just_before_a_crash_can_be_repeated` and
`test_successive_clients_of_nbdkit_can_restore_earlier_data` in `tests/cluster/frontend/test_resend_evidence.py`, `test_idle_client_of_a_relay_fails_no_discard_of_a_later_one` in
`test_open_connections.py` for the fourth, and `KnownIssueOfUnreadCommands`. `test_read_reply_of_an_uninspectable_client_counts_only_if_it_is_declared_direct` has the third.
