# Testing the front ends

## The guest

The host kernel has no nbd, ublk or nvme-tcp, so the daemon runs in an emulated guest, which mounts the host's
root over 9p and needs no image of its own. A guest boots in 9 s. The cluster publishes loopback addresses;
the guest routes 127/8 to QEMU with `route_localnet`, so no proxy and no test-only address option is needed.
The daemon is inside the guest, so pausing the guest pauses the whole node, as in a real deployment.

A deadlocked guest used to fail after 600 s, with a console excerpt that held only the end of a stack. The kernel
now panics on a task that is blocked for 90 s, or on the NMI that a failed test sends, and prints all blocked tasks. That
limit concerns one wait in the kernel, so a slow host does not reach it as it would a short script timeout.

## A planned restart that took 11 s

`test_shared_devices_survive_a_planned_restart_but_not_a_crash` failed once, with four guests and other jobs on 8 cores
and a load average near 80. The restart took 11 s, against 1.8 s otherwise, so the manager fenced the shared attachments
after 8 s of silence, as specified. Much of a restart is emulated process start-up. With `norandmaps`, two runs of
`twinblock --version` take 0.51 to 0.61 s instead of 0.94 to 1.15 s, and a third of the user time. That widens the margin
without changing the test; a host that starves a guest for 8 s still fails it.

## Lost lines on OCFS2: not a Twinblock bug

Two guests appended 20 lines each to one file, and 37 arrived. That looks like a lost write.

| Control, on a plain virtio disk shared by both guests | Lines |
|---|---|
| The same test | 40 of 40 |
| 300 `echo >>` each | 600 of 600 |
| Both open, wait, then `echo` | 2 of 2 |
| Both open, wait, then a bare `write(2)` | **1 of 2** |

The first three controls pointed at Twinblock. The driver's source did not: `ocfs2_file_write_iter` takes
the append position from the cached size, before the inode lock that would refresh it. The likely reason why
the first three passed is that stdio calls `fstat` just before it writes, which narrows the race, and a slower
disk widens it again. The test now appends under `flock`, and still requires all 40 lines.

## Other findings

- The first NVMe/TCP fuzzer ran for 90 s without one read or write reaching the export. `-print_coverage`
  showed it: random commands never passed the data pointer checks. It now also builds plausible commands.
- The guest fixture downloaded the kernel inside the test's network namespace. A warm cache hid that.
- Review: the host NQN is world-readable, so any local user could have written a volume through the loopback
  port. The daemon now checks the owner of the peer's socket (`test_other_local_users_cannot_connect`).

## A guest that died while booting

One guest exited before its first script, and the fixture did not print its console. The suspect was QEMU 7.2
with a thread per processor: one thread can translate an instruction while the kernel patches it on another. Toggling
`kernel.sched_schedstats` in three guests gave `Oops: int3` within 1,000 toggles, and a boot patches hundreds of
instructions. So that is the likely cause; 16 further boots did not fail. The guests now wait for their control port to appear, print their console
if they exit, and run beside no other test step.

The first fix, both processors on one emulator thread, was worse: it was slower, and in its third run a guest's kernel died
of a double fault in `__alloc_skb`, which was not traced and has never been seen with a thread per processor. The guests now boot
and load their modules on one processor, and start the second afterwards. Patches after that point can still hit the race. One did during the boot of systemd,
so those guests start the second processor after it.
