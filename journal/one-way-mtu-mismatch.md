# Reads never resumed after a one-way MTU mismatch

**Found by** a tester (a model), on real processes.

**Symptom.** The path dropped the large packets that one target sent. Every read of one node timed out, and the health stayed `ok`.

**Cause.** A single node's report needs failed probes. Only the request of a probe is large, and the suspect sent none.

**Fix.** The suspected shard also probes both probers, and an unanswered direction fails the link. Padding the reply would have needed
a new version of the data protocol.

**Test.** `test_target_whose_large_packets_are_dropped_is_removed`.

**Cost.** Twice the probe traffic while a target is suspected or on probation.
