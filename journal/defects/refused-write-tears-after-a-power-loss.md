# A refused write made its blocks unreadable after a power loss

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a write had got `ENOSPC` and the site had lost power, reads of its range timed out while the health was `ok`. After the loss of the mirror, the blocks were torn.

**Cause.** The write was on the mirror only, and did not fit into the repair reserve. A merge without a witness cannot tell it from an acknowledged write, and lists it as torn on the
full replica. The agent that reads for a read-only attachment also turned "no space" into "not ready", so the read was repeated until its timeout.

**Fix.** [The write now reaches no replica](refused-write-stays-on-one-mirror.md). Where an earlier node leaves that state, the agent passes "no space" on. It first repeats the read for 1 s,
because F8 refuses a repair in the same way while it reverts a write.

**Cost.** That of C7.

**Tests.** `RefusedWriteTest.RangeIsReadableAfterAPowerLoss`, which was an expected failure, and `FullDriveMergeTest.ReadOfAnOmittedBlockReportsTheFullDrive`.
