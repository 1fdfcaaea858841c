# The drop of a fenced, refused write depended on the full replica

**Found by** a tester, which is a model, on real processes. It was a regression of [the rejoin that drops a refused write](unreserved-write-stayed-on-its-holders.md).

**Symptom.** A writer got "no space" and detached. The full target died during the holder's rejoin. The groups stayed unavailable, and the salvage marked 448 blocks as lost, 14 of them with acknowledged data.

**Cause.** The rejoin ran after F8's epoch, in which the volume counts as fenced. An automatic salvage keeps a hidden version only if no fence has followed its epoch (R11). My test had left the writer attached.

**Fix.** Each hidden version stays pending for the whole drop. A holder drops only writes of the current epoch, and only while no volume is unrepaired. A fence therefore waits for the rejoin in its first attempt, before F8. And
no fence starts in the first 5 s of that rejoin.

I did not let the salvage keep every version of such a holder: after a reported fence, a read may have returned the previous content.

**Cost.** A refused write stays if the epoch changes before its drop. A fence in that group can take 5 s longer. F8 is now rare, so half of the simulator's seeds keep their refused writes, as below feature level 4; without that, the check of its rule found no seed in 150 s.

**Tests.** `InterruptedDropTest` failed before the fix, and fails without the delay of the fence. `RefusedWriteHolderTest.RequestsNoRejoinIfAFenceMayHaveFollowedTheWrite`. The tester's script passed in the three runs that hit the rejoin.
