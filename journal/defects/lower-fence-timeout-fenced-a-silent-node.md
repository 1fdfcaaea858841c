# A lower fence timeout fenced a silent node

**Found by** a tester, which is a model, on real processes.

**Symptom.** A node of a volume with a fence timeout of 1 h had been paused for 12 s. A provisioner, which may not fence, set the timeout to
8 s, and the attachment was fenced at once.

**Cause.** The new value applied to the silence that had already passed, although the node had not received it.

**Fix.** The manager refuses a lower value while the node of a shared attachment has no session or has been silent for 2 s.

**Rejected.** Keeping the previous value for each attachment needs a confirmation that nodes of earlier releases do not send.

**Cost.** Such an update fails until the node returns or is fenced. A node that falls silent less than 2 s before the update gets the lower
timeout, like one that does so just after it.

**Test.** `SilentHolderTest.LowerFenceTimeoutIsRefusedWhileAWriterIsSilent`.
