# A fence never completed while two mirrors were cut from each other

**Found by** two testers (models), on real processes.

**Symptom.** With three copies on three targets, or three targets in two racks, `volume fence` and a new writer's attach waited for as
long as one link between two targets was down.

**Cause.** The planner tried to remove only the later replica of the pair, and only if a replacement existed in another rack.

**Fix.** Either end may leave. With three complete copies no replacement is needed, and with two it may share a rack. Doing only that
would have widened the loss in [isolated-target-only-copy.md](isolated-target-only-copy.md), so both are one rule.

**Test.** `test_fence_completes_on_three_targets_with_a_failed_link`.

**Cost.** A three-copy group without a spare target has two copies during the cut.

**Still open with two targets.** Nothing shows which end is faulty, and only a node reaches both. An epoch with one replica
completes the fence. It is sound if the other stays out until the link returns, which stops the group's writes.
An unrepaired fence breaks G3. A repair through the attaching node or the `volume fence` command would be sound, and was not built.
`test_fence_completes_on_two_targets_with_a_failed_link` is expected to fail.
