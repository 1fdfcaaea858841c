# The exit of a libnbd proxy confirmed replies that it had never read

**Found by** a review by a model, as the remainder of [an earlier fix](libnbd-proxy-with-pipes-counted-as-a-client.md).

**Symptom.** A libnbd program that no inspection shows to be a proxy was killed with a write in flight. Its client's resend replaced newer data.

**Cause.** The exit of each libnbd program removed all its write records, on the guess that its requests end with it.

**Fix.** That holds only for `fio`, `nbdcopy`, and a program that `--nbd-peers direct` covers. For any other libnbd program, including `nbdsh`, only its read of a reply counts.
A run without a fault reads every reply, so it leaves no record.

**Cost.** After such a program is killed with requests in flight, or within 10 ms of a daemon crash, a repeat of one of those writes can get `EIO` until the next attach.

**Test.** `test_write_of_a_program_that_is_killed_before_it_reads_the_reply_may_be_resent` in `tests/cluster/frontend/test_libnbd_clients.py` failed before the fix.
`test_unread_write_can_be_repeated_only_after_the_exit_of_a_known_client` asserted the opposite for the same input. It now asserts that success for a program named `fio`.

## No fix exists for a reply that the proxy has read

| History | The program | The later equal write |
|---|---|---|
| No fault | `nbdsh -c 'h.pwrite(A, 0)'` reads the reply and exits. libnbd sends no `NBD_CMD_DISC` by itself. | Is new, and must succeed |
| A lost reply | It took A from a file, reads the reply, and exits before it stores the result. | Is the resend, and must fail |

The daemon gets the same bytes from the same program. A file can be open for an instant before the connect, so no inspection need show it.

- **An error** fails the first history, which has no fault. The review proposed it: count every unrecognized libnbd program as a possible relay. `--nbd-peers relay` is that
  design, and `test_read_reply_counts_only_for_a_direct_client` shows its `EIO`. Each plain `nbdsh` run would also rename the next export.
- It would not close the case either. A proxy that keeps its connection, or ends it with `NBD_CMD_DISC`, makes the resend a new write, as `qemu-nbd` does.
- **A wait** brings nothing, because the program has exited. **A record** holds only the bytes, which are equal.

`test_write_that_a_program_has_received_from_its_child_may_be_resent` is the expected failure, and `test_write_of_an_exited_nbdsh_with_piped_commands_can_be_repeated` the other history.
