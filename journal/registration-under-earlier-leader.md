# An export that registered under an earlier leader stayed preempted

**Found by** a tester (a model), with managers of mixed releases. After the upgrade, all writes of a registered node conflicted.

**Cause.** An earlier release keeps the unknown field `is_preempted` at a registration.

**Fix.** A preemption appends a marker to the attachment's command keys, to which that release appends too. A new leader ends the preemption if a
key follows the marker and the node is registered. The registration alone would not do, because [another process](registration-admits-preempted-export.md) can have made it.

**Test.** `test_registration_under_an_earlier_leader_ends_the_preemption`. **Cost.** One pass over the attachments in each term.
