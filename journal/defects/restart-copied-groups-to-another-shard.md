# A restart copied a target's groups to the drive of its first shard

**Found by** a tester, which is a model, on real processes.

**Symptom.** With as many targets as copies, `target restart` of a target with two shards copied half of its groups in full to the other drive.
On drives over half full the copies did not fit, the groups stayed degraded, and overwrites failed with "no space".

**Cause.** The shards register one after another, and each short group took a drive of the first. A record cannot name two drives of one
target, and a `syncing` replacement always stayed, so the original could never rejoin.

**Fix.** An original supersedes a blank replacement on its own target, unless that is 90% done and not blocked, or is the destination of a move
within the target. The replacement becomes a former replica, and keeps the writes that it has received until the group is fully replicated.
A full copy also waits up to 10 s for the remaining shards of a restarted target, because a small group could otherwise finish first.

Waiting for the shards alone would have left the case of a drive that opens late, and would have stalled the writes of a two-target cluster.

**Cost.** If a shard never registers, the rebuild of its groups starts up to 10 s later.

**Tests.** `SameTargetTest.OriginalSupersedesAReplacementOnItsTarget`, `test_replicas_rejoin_on_their_drives_after_a_restart_with_two_shards`.
