# Repeated writes on a healthy shared export timed out

**Found by** a tester, which is a model.

**Symptom.** After a client had closed without `NBD_CMD_DISC`, the same large writes got `EIO` after 10 s, or took 20 s under an IOPS limit.

**Cause.** [The comparison of a resend](resend-overtaken-by-new-attachment.md) charged each block to the IOPS limit, and the timeout counted the wait behind
other comparisons.

**Fix.** Only the first block is charged. The timeout does not run while the export's comparisons make progress. Each step keeps its own timeout.

**Test.** `test_repeated_write_is_one_operation_of_the_iops_limit` and `ResendTest.QueueOfComparisonsThatMakesProgressDoesNotTimeOut`.

**Cost.** A repeated write is still several times slower than the first, and can take more than 10 s.

**Not fixed.** Both ways to end a deep queue have been built. With the timeout, valid writes on a healthy export failed; without it, they succeed late
(`KnownIssueOfComparisonQueue`). Only a faster comparison would meet both promises, which needs a compare-and-write of a range in the data protocol.
