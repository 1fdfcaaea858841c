# A fence never completed while two mirrors were cut from each other

**Found by** two testers (models), on real processes.

**Symptom.** With three copies on three targets, or three targets in two racks, `volume fence` and a new writer's attach waited for as
long as one link between two targets was down.

**Cause.** The planner tried to remove only the later replica of the pair, and only if a replacement existed in another rack.

**Fix.** Either end may leave. With three complete copies no replacement is needed, and with two it may share a rack. Doing only that
would have widened the loss in [isolated-target-only-copy.md](isolated-target-only-copy.md), so both are one rule.

**Test.** `test_fence_completes_on_three_targets_with_a_failed_link`.

**Cost.** A three-copy group without a spare target has two copies during the cut.

## With two targets

Nothing shows which end is faulty, so both stay, and only a node reaches both.

**Fix.** The manager delegates the repair to a node. Each replica admits that node as an agent, for one volume, one epoch and 10 s, and lists
its unsettled ranges. The node runs the agent's repair code. Its result is not used: a replica reports when the versions that it had
unsettled are settled or replaced. The fence commands start a node of their own, because the fenced one is often the only one.

**Rejected.** An epoch with one replica, which stops all writes of the group until the link returns. An unrepaired fence, which breaks G3.
A relay through the manager, which breaks G7. Waiting for a range without any unsettled block, which a busy shared writer prevents.

**Tests.** `test_fence_completes_on_two_targets_with_a_failed_link` and `test_new_writer_repairs_a_half_write_between_two_cut_targets`.

**Cost.** The first fence waits about 5 s for the detection of the cut. It still waits for the link if no node reaches both ends, if a
target or all nodes run an earlier release, or if an unsettled block has no intact copy or no space.

The manager first asked one node per second, so a tester, which is a model, noted that many nodes without a path would delay the fence. It now
asks a quarter of them each second (`RepairDelegationTest`).
