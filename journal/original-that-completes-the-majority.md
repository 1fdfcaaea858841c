# An original stayed refused after a lost clone if its target registered last

**Found by** a tester (a model), on real processes.

**Symptom.** After `cluster stop`, one of two targets started with a copy of the other's drive, and was stopped. Both then started with their own drives, the
target of the original last. The original was refused as `duplicate`, the status advised to format it, and writes failed until all processes were restarted.

**Cause.** A term that has accepted a clone ends if the clone is gone and its original returns, but only while its metadata is unverified. The leader counted the
votes before that check. The registration of the original also verified the metadata, so the check was skipped, and the location of the clone was committed.

**Fix.** The check precedes the count.

**Cost.** One more election in that case.

**Test.** `WitnessTest.OriginalReplacesALostCloneIfItsRegistrationVerifiesTheMetadata`. The tester's case passes on real processes.
