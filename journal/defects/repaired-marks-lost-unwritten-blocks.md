# The repair of lost marks made unwritten blocks unacceptable

**Found by** a tester, which is a model, on real processes.

**Symptom.** A complete replica returned within a second after a salvage. In 8 of 19 runs, the acceptance left 16 to 50 GiB of its unwritten blocks lost.

**Cause.** The repair of the unsettled marks preserved the replica's versions with a holder that never counted as once complete. Only the copy set that flag.

**Fix.** `make_local_holder` derives it from the record, by the same function as for remote holders.

**Cost.** None.

**Test.** `ReplicaThatGetsTheMarksByRepairSuppliesItsUnwrittenBlocks`.
