# An attachment refused its intact group after an unused epoch (open)

**Found by** the simulator, in seed 300005008809 at 6ea2e36a.

**Symptom.** After a metadata recovery, all IO of an attachment to one group failed with "cannot show the commits". No drive was damaged, and a new attachment read the right data.

**Cause.** The manager published an epoch to the node, and sent its only member the next install in place of that activation. The recovery rightly continued the epoch before, on the other mirror.
Its record explains only the last install as unused, so it does not descend from the epoch that the node had accepted. The node had also dropped what it knew of that mirror.

**Not fixed,** for lack of time. Mapping every earlier epoch to "unused" would be wrong, because one with other members may have served. The node could instead keep the history of the last epoch that
answered its IO, and check against that. It then equals a node that has not heard of the later epochs.

**Test.** `KnownIssueOfUnusedEpochs.AttachmentReadsAfterARecoveryHasSkippedIt` is expected to fail.
