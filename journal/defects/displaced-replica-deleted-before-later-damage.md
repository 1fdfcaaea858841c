# A displaced replica was deleted although it had a block that was found damaged afterwards

**Found by** the simulator, with `--destroy-data`, in seed 100006510992 at 5868a084.

**Symptom.** Two blocks were corrupt on the only complete replica. A former replica rejoined, could not repair the one known block, and was displaced by the other drive of
its target. The copy to that drive found the second block. The manager then deleted the displaced replica, which had it intact.

**Cause.** A replica that has displaced a member and is displaced in turn counts as searched, so that the two do not alternate. But a copy skips equal versions, so it had
been searched only for the blocks that were known.

**Fix.** The manager keeps the number of unreadable blocks at that time, and the replica returns if more are reported. That number only rises, so the exchanges end.
A block that is found while another is overwritten leaves the number equal, which [a later fix](displaced-replica-missed-an-exchanged-block.md) covers.

**Cost.** One more exchange for each such rise.

**Test.** `DisplacedReplicaTest.ReturnsIfTheCopyToItsSuccessorFindsMoreDamage`, which failed before the fix. The seed's run had already changed with an earlier
commit, so it confirms nothing.
