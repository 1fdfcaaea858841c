# A recovery doubted running mirrors on the shards that do not vote

**Found by** a tester, which is a model, on real processes. One target was lost with the metadata, just after a detach. Groups with a running
mirror stayed unavailable, and their salvage lost every block.

**Cause.** M5 trusts a replica only if its shard has the revision of the last vote. One shard votes for each target, and the others got the
revision up to 2 s later.

**Fix.** Each vote request also sends the revision to the target's other shards, which do not store it.

**Rejected.** Counting the vote of any shard of the target: another shard may have been cut off and evicted alone.

**Test.** `test_running_mirrors_serve_after_a_recovery_that_follows_a_vote`.

**Cost.** A message of about 20 bytes to each shard for each vote.
