# A heartbeat counted as the receipt of a revocation

**Found by** a tester, which is a model, on real processes. Just after the manager's packets to both mirrors were dropped, `credential revoke`
succeeded and named no target, while the node kept writing.

**Cause.** The leader waited for any later message from each shard. One more heartbeat arrives after a one-way cut.

**Fix.** It also waits until, in each group, a replica's target has voted for the revision, or the group's targets are down. After 10 s the
command fails and names them. Feature level 1 has no votes, so there a shard must still be heard 1 s later. That part has no test.

**Wrong guess.** A wait for the votes of all targets failed a revocation because of a stalled target that no IO depended on.

**Test.** `UnconfirmedCommandTest.RevocationFailsUntilTheMirrorsHaveConfirmedIt`.

**Cost.** A revocation takes 1 s at feature level 1.
