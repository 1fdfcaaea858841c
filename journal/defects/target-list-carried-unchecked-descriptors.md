# The target list carried descriptors that nothing had checked

**Found by** a tester, which is a model, on real processes. Both symptoms are regressions of [the listed descriptors](forced-recovery-lost-a-change-that-a-group-had-missed.md).

**Symptom.** Later changes enlarged listed volumes until the list exceeded the record limit of the drives. No target could vote, so all epoch changes stopped. And after a forced recovery,
the list spread a failed change of an outdated record, so that the complete recovery undid a resize.

**Cause.** The metadata had only a flag, and each new list took the current state. The size limit and the wait for proven groups (M5) applied only when the flag was set.

**Fix.** The metadata stores the descriptor that has passed both, and the list has only that. The limit is 16 KiB, because a record of the smallest drive holds 32 KiB.

**Cost.** A listed volume has its record twice in the metadata.

**Tests.** `MissedChangeTest.TargetListKeepsTheLastDescriptorThatFits` and `TargetListOmitsTheFailedChangeOfAnUnprovenVolume`.
