# A standby under an exclusive-access reservation refused its intact volume

**Found by** a tester, which is a model, on real processes.

**Symptom.** Both mirrors restarted 17 times while another node held the reservation. The standby then preempted it, and its reads failed with "data loss".

**Cause.** The rollback check (C5) reads the attachment's newest blocks, which the reservation refuses. It accepted no epoch, and the record ceased to list the first merge that it had missed.

**Fix.** If only the reads are refused, the attachment advances its history on the commit sequences, merge sources and lineage. It admits no IO until it has read those blocks.

**Rejected.** To admit metadata reads under a reservation: block status uses the same request.

**Cost.** None.

**Test.** `test_excluded_standby_reads_after_many_restarts_of_both_mirrors`.
