# Nodes that recover without an administrator

The tests boot systemd as process 1 of the QEMU guest, on an overlay of the host's root. `systemd-nspawn` was not used, because
the host's kernel has none of the three drivers.

## Waiting for the managers

| Option | Result |
|---|---|
| `Restart=on-failure` in the attach unit | Not built: it also repeats an attach that another holder has refused, and so takes the volume later. |
| `attach --wait`, for timeouts and unavailability only | Chosen. The unit lost `Before=remote-fs-pre.target`, because logins wait for that target. |
| `TimeoutStartSec=infinity` alone | Keeps the devices, but `daemon status` has no socket. So the daemon also becomes ready after 10 s. |

After a power loss, the node's old attachment still exists, and only the targets can confirm that it is silent. While they were
down, the manager answered "busy" after 10 s, which ended the unit. It now answers with a timeout.

A reload with a damaged credential would have executed a process that exits at once. The old process now loads the files first.

## A failed NVMe export on Linux 6.1

`nvme_tcp_reconnect_or_remove` of 6.1 ignores the status of a refused Connect, and no reply makes it delete the controller.

| Option | Result |
|---|---|
| Write `delete_controller` in sysfs | Not built: it misses remote hosts and daemons without root. |
| A new NGUID for each attach | Not built: `/dev/disk/by-id` would change, and the old IO would still hang. |
| Refuse once, then accept with a controller that has no namespace | Chosen. 6.12 never makes the second attempt. |

Wrong guess: that the duplicate identifier is specific to 6.1. 6.12 logs the same "ignoring nsid 1" until its next reconnect. The
host sends nothing after it has removed the old namespace, so the replacement reports a namespace change every 2 s for 15 s.
A bug in the test harness had hidden this: an unmatched glob returned the old device as the new one.

## Crashes during a partition scan or a resize

A thread that cannot exit keeps the files of the whole process. A thread with its own file table is not enough, because the
mappings of the other ublk queues keep those open. So the calls run in a child that executes the program anew. `KillMode=process`
keeps systemd from waiting for it.

That does not suffice for nbd: its resize waits for requests while it holds the lock of all generic netlink commands, which every
other device needs to reconnect.

| Option | Result |
|---|---|
| The child answers the requests after a crash | Not built: it lacks the cookies that the daemon has read, and may be killed too. |
| A permanent `NBD_ATTR_TIMEOUT` | Not built: a throttled request would disconnect the device. |
| A timeout of 30 s during the resize only | Chosen. A write to a queue limit in sysfs comes first. It waits for the old requests without that lock, and so measures their latency. |

Wrong guess: that every sysfs write freezes the queue in 6.12. The one to `io_timeout` does not, so a throttled request kept its 2 s
timeout and failed. `test_exports_resume_after_a_crash_during_an_nbd_resize` found it.

A crash in the first wait costs nothing. The second wait covers only requests that started between the two.

What remains: the interrupted ublk device stays blocked until a reboot. Only suppressing the scan avoids that, at the price of `BLKRRPART`.
The nbd timeout is limited to 6.12, the only release in which that first wait was observed.
