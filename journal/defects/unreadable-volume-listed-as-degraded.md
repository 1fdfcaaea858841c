# A volume with an unreadable block was listed as degraded

**Found by** a tester, which is a model, on real processes.

**Symptom.** One target was down, and its mirror had 20 corrupt blocks of one volume and one of another. Reads of both failed, but only the first was `unavailable`.

**Cause.** A target reported the ranges of only the first 16 blocks of a group, and the manager took them for the complete list of volumes.

**Fix.** The report also has the first block of each volume.

**Cost.** One range in the heartbeat for each further damaged volume. A target still tracks at most 4,096 blocks of a replica, so a volume whose only damage lies beyond those stays `degraded`.

**Test.** `test_unreadable_block_counts_beside_many_of_another_volume`.
