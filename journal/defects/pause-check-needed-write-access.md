# A remote NVMe host could not take over a reserved exclusive volume

**Found by** a tester, which is a model. No release had the bug.

**Symptom.** A node held a Write Exclusive reservation and crashed. Another node attached the volume exclusively, and the Register and Preempt of its remote host
failed after 10 s, with a healthy cluster. They succeeded only if a mirror answered before its lock owner.

**Cause.** A reservation command waits for the [check of hidden pauses](nvme-write-started-after-a-pause-of-the-machine.md), which needs the clock in a successful reply.
An exclusive attachment probed a group by asking for its token. Without write access the lock owner refused that, which also cancelled the probes of the mirrors.
The renewal of a controller and the keep-alive used the same request.

**Fix.** `GroupChannel::contact_replicas` sends a plain probe if the attachment has no write access. It costs nothing.

**Wrong guesses.** The first test killed the mirror. With two targets the managers then had no majority, and with four the replacement answered first.

**Test.** `test_host_without_write_access_registers_while_only_the_lock_owner_answers` failed before the fix. The tester's script passes.
