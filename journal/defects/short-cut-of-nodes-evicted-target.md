# A cut of the nodes for about a second evicted a healthy target

**Found by** a tester, which is a model, in release 1.2.0. Six nodes added to one counter, and all lost the network for 1 to 1.5 s. The manager
removed the lock owner from its groups.

**Cause.** TCP resends at about 0.2, 0.4, 0.8, 1.6 and 3.2 s, so a cut of 0.8 s silences a connection for 1.6 s. A node reported a target after 1.25 s,
and the manager distrusted a node only after a silence of 2 s. Waiters for a lock have requests only at its owner, which so looked like an outlier.

**Fix.** When a connection becomes silent, the node pings the manager. Only a prompt answer allows the early report; otherwise it waits for 2 s of
silence. A cut that causes such a silence lasts 1.4 s, and the manager now ignores a node's reports for 2.5 s after a gap of that length.

**Wrong guesses.** A lower threshold at the manager alone fails, because a cut of 0.9 s need not delay any ping. A later report in every case
would exceed the 2 s that `ClientTest.ReportsOfSeveralNodesRemoveAnUnreachableTarget` allows a failover.

**Cost.** At most one more ping a second from a node with a silent connection. A queue has no manager connection, so it reports 0.75 s later, as does a
node whose manager is slow. Nodes of earlier releases keep the defect for cuts below 1.4 s.

**Tests.** `test_short_cut_of_all_nodes_excludes_no_target`, which was a strict expected failure, and
`FailoverTest.ReportsOfLateNodesCountOnlyAfterTheirConnectionsHaveRecovered`.
