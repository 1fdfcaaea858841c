# A write from before a detach landed in the next export

**Found by** a tester (a model), from a limit in the manual. QEMU held a write through a daemon crash, a detach and a reported fence.
Another node then wrote the block. When the first node attached again, QEMU reconnected by the same name and replaced that block.

**Cause.** After an ordinary detach, the name stayed with the volume and was writable. The write records cannot help, because the
old export never read the write.

**Fix.** Each export keeps the worst way in which one of its NBD connections ended. If a client was interrupted, only a read-only
export of the same volume gets the name again. The simulator no longer credits a reconnecting client to the next export, and fails
with `--disable-rule f3_interrupted_client`.

| Option | Result |
|---|---|
| Rename after every connection without `NBD_CMD_DISC` | Rejected: fio never sends it, so its URI would change at each attach. |
| Rename only if the volume had another attachment in between | Rejected: the old write would still replace that of a new client on the same node. |
| Save each connection, so that a crash without clients renames nothing | Not built: two syncs on the event loop per connection, and a full state directory would refuse clients. |

**Test.** `test_interrupted_client_reaches_no_later_writable_export`. Its first run showed that the fix read an outdated copy of the
flag for the empty name.

**Cost.** After a crash, or a detach or SIGTERM with a client connected, later writable exports are named `VOLUME~ID` until the socket
file is removed. One optional field of the saved state.

**Proxies.** A proxy that ends while idle sends the same bytes as fio. The daemon now [identifies its peer](resend-evidence.md), and the end of a proxy without
`NBD_CMD_DISC` counts as an interruption (`test_client_behind_an_ended_proxy_reaches_no_later_writable_export`).

**Not fixed.** An unrecognized proxy, a server that disconnects properly, and a client that an earlier release had lost each have an expected failure. Renaming was
built for the last two, and undone: a tester showed that it took the name after every upgrade, and after a read-only run of `qemu-nbd`.
For the first, it took the name from fio when the daemon ran in a container.

No narrower rule exists for the servers and proxies. `qemu-nbd` closes its clients before it sends `NBD_CMD_DISC`, so the daemon sees the same whether a client still holds a write or has
left. After the next attach, a new server sends the volume's name and a write that no export has seen: an old client's in one history, a new client's in the other.
A client can wait for any time, and a refusal fails the history with no fault. Renaming only after another node's attachment would still change the URI at each planned switchover.
An earlier release saved the same state with and without a lost client, so the upgrade has the same two histories.
