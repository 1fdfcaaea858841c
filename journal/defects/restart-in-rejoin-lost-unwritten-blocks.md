# A restart in a rejoin made unwritten blocks unacceptable

**Found by** a tester, which is a model, on real processes.

**Symptom.** A once complete replica returned after a salvage, and restarted during its rejoin. `--accept-unproven-blocks` then left 49 of 62.5 GiB of unwritten blocks lost.

**Cause.** The manager took "was complete" from the drive's last record at each registration, and the rejoin had replaced that record.

**Fix.** It uses the stored flag of the assignment, and sets that at the first registration that shows it.

**Cost.** None.

**Test.** `ReplicaThatRestartsInItsRejoinAfterASalvageStillCountsAsOnceComplete`.
