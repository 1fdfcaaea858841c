# An attachment accepted a restored cluster after a move of its replicas

**Found by** a tester, which is a model, on real processes.

**Symptom.** The manager and all targets were restored to a backup from before a rebalance or drain, while a node was cut off. Another node overwrote
that node's newest block. Its attachment then read 64 of 64 blocks from before its own acknowledged writes, with no error.

**Cause.** Two gaps in C5. It matched a merge source by its incarnation, which all drives of a target share, so the old drive's high commit sequence
vouched for the new drive. And it had no evidence at all if no replica that it knew was a member any more.

**Fix.** A merge source must match in its drive too, in the attachment and in the manager's list. The attachment also keeps the last record that it has
accepted, and requires that the new one descends from it. A restored manager skips epochs, so its record lists a fork before that one. If the lineage proves
nothing, a known complete replica must have merged with all commits that the node has seen.

**Rejected.** The lineage of the last epoch with IO, in place of the last accepted one: a write between the backup and the move would pass.

**Cost.** An attachment keeps a reference to one serialized record per group. It now also refuses a restore that lost only a move and none of its writes, and intact
replicas that have moved while it missed over 32 restarts of the site. A new attach ends both.

**Test.** `RestoreAfterMoveTest` in `tests/unit/client/moved_replica_rollback_test.cpp`. `EarlierDamageTest` planted a merge source without a drive, and now names it.
