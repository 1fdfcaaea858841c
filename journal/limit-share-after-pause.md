# Two nodes each used a volume's whole limit

**Found by** a tester, which is a model. One node was cut from the manager, and paused for 4 s. It was a regression from the rule that dead nodes lose their share.

**Cause.** Only the manager's own contact with the node restored its share. The silent node was also sent the larger share of the others.

**Fix.** A target's contact restores it too, and the silent node gets the share of an idle one.

**Test.** `ReaderThatOnlyTargetsHearRegainsItsShareAfterAPause`.

**Cost.** The manager keeps asking the targets about a dead node's attachment of a limited volume.
