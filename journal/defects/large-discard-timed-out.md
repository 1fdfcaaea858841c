# A discard of a very large shared volume timed out without a fault

**Found by** the developers, and listed as a known issue of release 1.2.0.

**Cause.** A discard sends one request for each 2 GiB, 16 at a time, and all shared one IO timeout. At 256 TiB they need longer than 10 s.

**Fix.** The timeout restarts after each batch of 256 requests has completed.

**Not taken.** A restart at every completion would let the progress of healthy groups prolong a request whose own group is unavailable.

**Cost.** The window drains once for each batch. A discard of more than one batch can last longer than the timeout, but still fails within it after
an outage begins.

**Tests.** `LargeDiscardTest.DiscardOfAWholeSharedVolumeSucceeds`, which was an expected failure, and `FailsWithinItsTimeoutAfterTheStartOfAnOutage`.
