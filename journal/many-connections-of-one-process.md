# Hundreds of NBD connections of one process stall the daemon (open)

**Found by** a tester, which is a model, on real processes.

**Symptom.** A Python program sent one write on each of 600 connections, and IO of all exports waited for 18 s. With 200 it waited for 2 s. No data was lost.

**Cause.** Each session inspects all descriptors of its peer on the event loop, at its first write and whenever their count has changed. The cost is quadratic in the connections.
Programs that the daemon knows by name, such as fio and `qemu-io`, are not inspected.

**No fix.** Sessions could share a result while the count is unchanged, but a new session would then miss a listener that has replaced another descriptor, and take a proxy for a direct client.
Comparing the descriptors themselves is still quadratic. The inspection has to move off the event loop, with the write waiting for it. That was not attempted.

**Test.** `test_first_writes_of_many_connections_cost_about_as_much_as_later_ones`, an expected failure.
