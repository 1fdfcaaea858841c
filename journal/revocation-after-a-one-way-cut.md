# A heartbeat counted as the receipt of a revocation

**Found by** a tester, which is a model, on real processes. Just after the manager's packets to both mirrors were dropped, `credential revoke`
succeeded and named no target, while the node kept writing.

**Cause.** The leader waited for any later message from each shard. One more heartbeat arrives after a one-way cut.

**Fix.** It also waits until, in each group, a replica's target has voted for the revision, or the group's targets are down. After 10 s the
command fails and names them. Feature level 1 has no votes, so there a shard must still be heard 1 s later. That delay has no test.

**Wrong guess.** A wait for the votes of all targets failed a revocation because of a stalled target that no IO depended on.

**A tester's find.** The first version decided per shard. The wait ended while the group's shards were silent but another shard of their target
was not, so that target was not down yet. It now decides per target. The tester and a second reader also found that the vote of one shard counted for a silent one.

**Tests.** `UnconfirmedCommandTest.RevocationFailsUntilTheMirrorsHaveConfirmedIt` and `SecondShardTest`.

**Not fixed.** Only one shard of a target votes. If only the connections of the others are cut, in one direction and on all replicas of a group,
a revocation within about 200 ms can still succeed. `KnownIssueOfRevocation` shows it with stub targets. A fix needs an acknowledgement from each shard.

**Cost.** A revocation takes 1 s at feature level 1.
