# An idle node that was cut from the manager exceeded a volume's limit

A tester, a model, cut an idle attachment's node from the manager and let it write. A volume with a limit of 200 IOPS got 300.

**Cause.** Only the node's own report ended its idle state, so its peer kept the whole limit.

**Fix.** The manager also asks the targets about a silent node's idle attachments, and counts those that they hear as active.

**Cost.** Such an attachment takes a share even if it stays idle, until its node reaches the manager again. The excess lasts for the first 3 s of the cut.

**Test.** `SilentNodeTest.IdleReaderThatResumesWithoutAManagerTakesItsShare`.
