# The status hid a node's evidence that the copies were outdated

**Found by** a tester, which is a model, on real processes. Another model had noticed that the tests for it were deleted.

**Symptom.** The metadata and its two targets were restored, the newer targets were absent, and a running node knew a later epoch. The status blamed a
metadata recovery that had never run, and offered `confirm-metadata --accept-unproven-groups`. That command succeeded, and reads returned old data.

**Cause.** The manager logged the node's epoch, and then erased it. Nothing could tell this wait from one with no evidence.

**Fix.** The epoch stays stored until the wait ends, with the node's name. The problem names both. The flag states that no newer data exists, which the node contradicts,
so the command is now refused for such a group unless `--accept-data-loss` is added. The wait `unproven_replica` hid a node's commits in the same way, and now names them.

**Limit.** A metadata recovery restores only that the group waits. It learns the epoch again if the node still runs.

**Cost.** One more flag for an operator who gives up the newer copies, also if the later epoch had no write. One group's claim refuses the whole command.

**Test.** `test_targets_that_were_restored_with_the_metadata_wait_if_a_node_knows_a_later_epoch`, also across a restart of the manager without the node;
`RolledBackReplicaDoesNotDisproveTheEpochThatANodeKnows`; `OperatorCanAcceptAnUnprovenGroupOfWhichANodeKnowsALaterEpoch`.
