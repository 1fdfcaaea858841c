# A write just after the errors of a backlog failed on a healthy volume

**Found by** an intermittent failure of `test_requests_behind_the_limit_of_a_connection_share_one_timeout`, in 2 of 24 runs on a loaded machine.

**Symptom.** A client had the errors of all its large writes, and the cluster was healthy again. Its next write of 4 KiB got `EIO` within milliseconds.

**Cause.** For 100 ms after the input has run empty, a request [counts as part of the backlog](unread-request-timeout.md), of whose timeout only milliseconds remain.
The test sends its write after about 45 ms. By reading, the remainder was rounded up to 250 ms until [the first tick became shorter](client-timeout-below-one-tick.md).

**Fix.** Input below 32 KiB that follows an empty input gets a timeout of at least 2 s. A large write in those 100 ms still fails, because it cannot be told from that of a blocked sender.

**Test.** `NbdTest.OnlyASmallRequestAfterABacklogGetsATimeoutOfItsOwn`. The cluster test is unchanged.

**Cost.** A small request that really waited in its client can take 12 s instead of 10 s.
A tester, which is a model, found that 384 MiB of reads in those 100 ms fail in batches, the last after 12.5 s. They used to fail at once.
That is open, with no attempt: `test_large_reads_just_after_a_backlog_share_one_timeout` is expected to fail.
