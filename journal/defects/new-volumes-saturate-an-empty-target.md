# New volumes saturate an empty target (open)

**Found by** a [run at full size](../checks/where-the-time-goes.md#beyond-the-limits). Writes to 30,000 new volumes timed out with no fault, nearly all on one target.

**Cause.** An eviction had emptied that target. Placement takes the least provisioned drives, and a volume's own use of a target counts only 1/32 of a drive per group. The
target so gets a replica of almost every new group, as the test shows, and most of the 38,400 writes in flight then wait for it.

**Not fixed.** A limit of one group per volume still gives it ten times its share, and a share by load would leave a new target empty for long. Both change placement for speed.
Why the busy notices did not keep the requests within their timeout is not traced.

**Test.** `KnownIssueOfEmptyTargets.NewVolumesSpreadOverThePool` shows the placement. The timeouts need separate machines.
