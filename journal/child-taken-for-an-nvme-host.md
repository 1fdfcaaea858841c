# The exit of a forked helper confirmed the writes of an NVMe host

**Found by** a tester, which is a model, on real processes.

**Symptom.** A user-space host connected and forked an idle helper. After a planned restart, the host lost the reply to A, and the helper exited.
Another client read A and wrote B. The host's resend succeeded: reads returned A, B, A.

**Cause.** The new process identified the peer as the highest process id that had the socket, so the records ended with the helper.

**Fix.** If another process of the session has the same TCP socket, no exit confirms anything.
The first version searched only for unknown programs. A second tester lost the write again with a host that had loaded libnbd, and with a child that ran `qemu-io`.

**Not fixed.** The search misses a helper that has called `setsid`. Searching all processes for each queue could outlast the 500 ms that it has.

**Test.** `test_exit_of_a_child_confirms_no_write_of_an_nvme_host`. Its case with `setsid` is expected to fail.

**Cost.** The unconfirmed writes of such a host can fail equal ones after its exit, until a detach.
