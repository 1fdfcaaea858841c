# One resuming export withheld the errors of failed NVMe exports

**Found by** a tester (a model). The host of a failed export had each reconnect closed without a completion, so it held its IO.

**Cause.** The server closed connections to every unknown subsystem until all exports had resumed.

**Fix.** It does so only for the subsystems that are still resuming.

**Test.** `ResumptionReservesControllerIdsAndLetsOnlyHostsOfResumingSubsystemsRetry`. **Cost.** None.
