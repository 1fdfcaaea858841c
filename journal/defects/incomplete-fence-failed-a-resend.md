# The fence of a metadata recovery failed a valid resend

**Found by** the simulator: seed 8200052016 with `--destroy-data` at 1102b08e. Seed 7200034997 of release 1.2.0, with ordered two-unit commits, had the same cause.

**Symptom.** A shared export was the only attachment that its volume had ever had. Its host lost a connection soon after a metadata recovery, and the resend of a write got `EIO`.

**Cause.** A leader cannot tell whose fence it has inherited, and a recovery always starts one. Until that is complete, it counts a removed peer. The export took that for an attachment that may
have read and overwritten the block, and refused each resend whose data the block lacked.

**Fix.** The node's view now says whether its count includes such a fence. If the export has been alone, and the volume's count of attaches has not changed since, the fence has no peer to end.

**Wrong guess.** That the two overlapping writes of the first seed mattered. They only made the block differ from the second resend. In the other seed, a single write had never landed.

**Rejected.** Ignoring the count whenever nobody has attached. Restored metadata can bring back a peer that is cut off and still writes.

**Cost.** One field. Under a manager of an earlier release, the resend still fails.

**Tests.** `IncompleteFenceTest` in `tests/unit/client/shared_export_test.cpp`; the case without a peer failed before the fix. Both seeds pass at their commits with the export's part of the rule.
