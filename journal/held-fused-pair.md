# The resend of a fused pair survived Preempt and Abort

**Found by** a tester, which is a model.

**Symptom.** A Compare and Write lost its connection while it waited for its data. After an abort and a release, its resend succeeded.

**Cause.** Held fused commands left no record, because Linux resends none. Other hosts can.

**Fix.** The first command of a held pair leaves the record. At first that record turned the miscompare of any later pair into an IO error, which the
simulator found. A miscompare is now returned if the original never started.

**Test.** `NvmeTest.AbortCoversTheResendOfAFusedPairWithoutItsData`.

**Cost.** None.
