# An idle attachment was fenced after a cut below its fence timeout

**Found by** a tester, which is a model, in release 1.2.0. With a fence timeout of 20 s, a cut of 18.4 s fenced some idle nodes.

**Cause.** The manager counts the silence from the last ping, up to 1 s before the cut. The node's one connect attempt of 10 s resent its SYN only
every 2 to 4 s.

**Fix.** From 2 s on, a pending TCP connect opens a further socket each second. A fence timeout above the default gets 3 s more at the manager, for the
ping interval and the reconnect.

**Not taken.** The default of 8 s gets no margin. It is promised as a silence, not as a cut to survive, and a preemption waits for it within
the IO timeout of 10 s. A shorter connect timeout would also end the handshakes of a busy manager.

**Cost.** A dead node's attachment stays 3 s longer on a volume with an extended timeout. A connect to a silent host sends one more SYN a second.

**Tests.** `test_idle_attachment_outlasts_a_cut_below_its_fence_timeout`, which has lost its expected failure and its skip;
`SocketConnectorTest.ConnectsBetweenTheRetransmissionsOfItsFirstSyn`; `SilentHolderTest.ExtendedFenceTimeoutAllowsForAPingIntervalAndAReconnect`.
