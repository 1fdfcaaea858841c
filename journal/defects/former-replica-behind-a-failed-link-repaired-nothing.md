# Blocks were listed as lost although a former replica behind a failed link had them

**Found by** a tester, which is a model, on real processes. Release 1.2.0 has it too.

**Symptom.** Each mirror had other corrupt blocks, and both restarted while their link was down. One was replaced. The other's corrupt blocks failed reads
until 31 s after the link returned, and the status advised a restore from a backup.

**Cause.** A former replica repairs blocks by rejoining, and no replica joins beside a member that it cannot reach.

**Fix.** Once the replacement is complete, and probes show that the former replica reaches it, the member at the failed link leaves for the former replica. As for
two drives of one target, that member returns once if blocks remain unreadable. Until then the status lists the blocks under `target_link_failed`.

**Wrong guess.** The exchange alone still listed the blocks as lost for a moment, and made a needless second exchange, because a replica erased repaired blocks
from its list only twice a second. It now does so with the repair, and before it reports a copy.

**Cost.** The group has one complete copy during the exchange, which copies only the differences.

**Tests.** `test_block_with_an_intact_former_replica_is_not_listed_as_lost`, which was an expected failure, and `DisconnectedFormerReplicaTest`.
