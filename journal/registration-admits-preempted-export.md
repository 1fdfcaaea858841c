# Another process's registration admitted the queued writes of a preempted export

**Found by** a tester (a model). A peer preempted a paused NVMe host. A second daemon of that node registered, the host resumed, and its
old writes replaced the peer's data.

**Cause.** Any successful reservation command of a node ended the preempted state (F7) of all its attachments.

**Fix.** Only a Register or Replace through the preempted attachment itself ends it. Another attachment knows nothing of that host's queue.

**Test.** `test_registration_of_another_attachment_does_not_admit_a_preempted_export`.

**Cost.** A preempted export without an NVMe front end cannot register, and so must be detached and attached again.
