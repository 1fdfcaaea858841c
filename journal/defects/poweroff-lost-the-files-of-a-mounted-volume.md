# A clean poweroff lost the recent files of a mounted volume

**Found by** a tester, which is a model, with the commands of the deployment guide.

**Symptom.** A file that was copied just before `systemctl poweroff` was empty. With NVMe/TCP the shutdown also waited for the host's reconnects.

**Cause.** systemd unmounts a file system without `_netdev` after all services have stopped. SIGTERM removed the devices and wrote none of their dirty data.

**Fix.** It has two layers, because the daemon need not run under the packaged unit.

- A stopping daemon first flushes each of this kernel's devices on its exports, with their partitions, mapped devices and loop devices. `BLKFLSBUF` reaches a
  file system in any mount namespace. The devices are flushed concurrently and beside one `sync`, which covers Btrfs and images in files. After the detach, the daemon
  deletes the local NVMe controllers. It ignores SIGHUP, which the end of a login session sends together with SIGTERM.
- In a shutdown, the unit's `ExecStop=` waits until no other service is stopping, and unmounts. So a service that writes while it stops loses nothing, and the
  journal needs no replay. `twinblock-attach@` leaves its detach to the daemon then.

**Rejected.**

| Option | Why not |
|---|---|
| `_netdev` in the guide | It protects only the mounts of those who follow it. |
| Order the mounts after the daemon | A local mount precedes `local-fs.target`, which precedes the network and the daemon. That is a cycle. |
| `sync` alone | It handles the file systems in turn, so an unavailable volume would cost the others their data. |
| Unmount at every stop | A program that still runs would write into the directory below the mount point. |

**Cost.** A stop takes as long as the flush. The daemon gives that up after 15 s without a completed write, or after 10 minutes. Data that a program writes
after the flush is still lost; in a shutdown that takes a process that systemd does not stop.

**Tests.** `test_poweroff_unmounts_manual_mounts_after_their_services_have_stopped` and `test_stop_of_the_daemon_flushes_every_file_system` in
`tests/guest/test_shutdown.py`.
