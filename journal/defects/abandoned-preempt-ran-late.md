# An NVMe Preempt ran after its host had abandoned it

**Found by** a tester, which is a model, as a lead from reading.

**Symptom.** A host sent a Preempt while the daemon was paused, and closed its connection. When the daemon continued, the command removed the holder. A command that waited in
the manager's socket also ran after any delay.

**Cause.** A write is sent only after the daemon has seen its connection open (F4). A reservation command had no such check, and nothing limited its time on the way.

**Fix.** The first transmission only obtains the leader's time. The daemon then checks that the queue is open and its controller has not expired, and sends the command with a
deadline 4 s later on the leader's clock. After that deadline, or in another term, the leader only returns its time again. So a command starts within the Command Quiesce Time
of 8 s, or never. The node's later commands and reports follow it on the same connection.

That first fix was incomplete. A second tester showed that a late Register undoes a preemption, which also fits within those 4 s, and that a library call has the same path. So a deadline now
also ends when the attachment's access generation rises, and the library's commands have one too. A caller that still waits repeats the command, so no valid command fails for it.

**Rejected.** Making the command conditional on an unchanged reservation. The registrations of many nodes would retry each other, and a lone command could still run at any time.

**Cost.** One more round trip to the manager for each reservation change, and for a remote host two probes of the targets. While no group of the volume answers, a
remote host's command fails without being stored. It cannot succeed while a commit takes over 4 s. A manager of an earlier release executes the first transmission.

**Tests.** `test_abandoned_reservation.py` and `test_abandoned_reservation_commands.py` in `tests/cluster/frontend` failed before the fix. `AbandonedReservationTest` delays the command in the manager's socket.
