# Deep queues of partial writes timed out on a healthy cluster

A tester, a model, submitted 2,048 partial writes to one block and then 2,048 to another. Up to 3,212 timed out, the last after 17.6 s.

**Cause.** Each release of a local block lock checked every waiter of its block against all earlier locks, from the start of the list. Each
check passed all the other block's waiters, so the total was cubic.

**Fix.** A waiter remembers the last earlier lock that conflicts, and continues its search from there when that one is released. The order of
the grants is unchanged. The tester's writes now take 0.2 s.

**Cost.** One pointer per lock. The total is still quadratic in the queue's depth, which is at most 4,096 requests.

**Test.** `LocalBlockLocksTest.WaitersOfOneBlockDoNotSlowThoseOfAnother`.
