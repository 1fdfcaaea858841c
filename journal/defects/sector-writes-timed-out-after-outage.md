# Steady sector writes of one block never succeeded again after an outage

**Found by** a tester, which is a model, on real processes. Release 1.2.0 has it too. A program wrote the sectors of one block faster than one write
completes, which merging sustains. After one outage that outlasted the IO timeout, every such write timed out, with health `ok`.

**Cause.** The node's block lock is granted in arrival order, and a merged write has the deadline of its oldest member. In a full backlog that deadline is
always one arrival interval away. Exact additions and the partial writes of a shared volume wait in the same queue.

**Fix.** When a holder that had to wait times out, the table requires twice its time from the next one, up to 1 s. A waiter with less time left yields to
a later one, and times out at its deadline. The first holder that ends in time removes the requirement.

**Not taken.** A fixed minimum would fail writes in an outage below the timeout. Letting the newest waiter lead would change the order of overlapping writes.

**Cost.** Once writes of a block time out, those within 1 s of their deadline time out too. The backlog still persists if one write takes over 1 s.

**Tests.** `BlockBacklogTest`, whose first test fails without the fix, and `test_steady_sector_writes_succeed_again_after_an_outage`.
`KnownIssueOfSlowWrites` shows the remainder. The tester's script passes. Its cluster test still failed with the fix, and was
replaced: it limited all traffic of the cluster to 1 Mbit/s, which the eviction after its cut saturated, so that single writes took 0.7 to 1.7 s.
