# The resend of a fused pair survived Preempt and Abort

**Found by** a tester, which is a model.

**Symptom.** A Compare and Write lost its connection while it waited for its data. After an abort and a release, its resend succeeded.

**Cause.** Held fused commands left no record, because Linux resends none. Other hosts can.

**Fix.** The first command of a held pair leaves the record.

**Test.** `NvmeTest.AbortCoversTheResendOfAFusedPairWithoutItsData`.

**Cost.** None.
