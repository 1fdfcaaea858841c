# The fence of a node skipped retained volumes

**Found by** a tester, which is a model, on real processes.

**Symptom.** A node was cut off together with one group. Its volume was deleted with `--retain` during the incomplete fence, and a repeated
`node fence` succeeded. The node's next write was acknowledged, and an undelete returned it.

**Cause.** The command iterated over the index of names, which lacks retained volumes.

**Fix.** It iterates over the ids, and so does its wait for attachments that only absent targets know. A model found two more uses of a name
by reading. A refused resume, which a node takes as the report of its fence, waited for the volume that has the name now; it also waits for
each volume that gave up the name during an incomplete fence. A command that has waited for the attachment list of one volume no longer acts
on another that has taken the name meanwhile.

**Rejected.** Refusing a rename or retention during a fence would make an unavailable volume impossible to set aside.

**Cost.** `node fence` also waits for the unavailable groups of retained volumes. The metadata stores a former name until the fence
completes.

**Test.** `VolumeIdentityTest.FenceOfANodeWaitsForARetainedVolume` and `RefusedResumeWaitsForTheFenceOfARenamedVolume`. The name that
changes during a wait has no test: both commands wait for the same targets, so the window is one round of the leader.
