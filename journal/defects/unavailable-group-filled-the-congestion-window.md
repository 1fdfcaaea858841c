# An unavailable group filled the congestion window

**Found by** a tester, which is a model. While another volume overloaded the drives, writes to an unavailable group blocked their attachment's reads of other groups.

**Cause.** The window counted each running request, also one that waits for an outage and gives no drive any work.

**Fix.** Each tick exempts the running and waiting requests of a group that does not serve them, or has an unreachable replica.

**Not taken.** Keeping the waiting ones in the queue: then no request would notice that the replica has returned.

**Cost.** Each request is linked into a list. When the group returns, its exempt requests start together, as at the start of an overload.

**Test.** `test_unavailable_group_blocks_no_read_of_another_group`, which was an expected failure.
