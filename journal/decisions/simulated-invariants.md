# Checking the recovery invariants in the simulator

**Problem.** The checks saw a destroyed copy only if a later read needed it, about once in 150,000 seeds. No fault forked a
group, because the simulated operator states only what is true.

## Decisions

| Choice | Alternative | Why |
|---|---|---|
| Check the drives for each invariant | Wait for a lost block | With its rule disabled, the rejoin check fails at seed 1, the salvage check at seed 18 and the fork check at seed 3. |
| Fork after the final reads, on a separate volume whose writes are numbered | Fork among the other faults | The damage log and the history check assume one order of epochs. Not built; so no fork meets drive damage. |
| Accept unproven blocks after the final reads | Accept them while healing | Accepted data may be old, which would need an exemption from the history check. Not built. |
| Keep most targets with an unknown group down until the end of a fork | Start all at once | Such a group stops the manager. Only 7 of 737 forks reached the deletion of diverged replicas; now 55 of 686 do. |

The fork check found the deletion of a volume on diverged drives in 3 of 245 seeds, before that was fixed. The salvage check
found an acknowledged version that counted as fenced in 2 of about 18,000 ([failing seeds](../checks/failing-seeds.md)).

## Wrong guesses

- The bootstrap seemed to rule out a second history. A forced recovery that reaches no intact drive still starts one (1 of 2,443 destructive seeds).
- Without R9's handover, no seed failed in seven minutes on four cores, because the kept versions cover acknowledged writes. A write that
  starts at the eviction gets no token in time. The fault now holds an earlier one in the network, and seed 105 fails.
- R7's unknown tail was not exposed in 200 s on two cores. A directed fault needs 4 seeds, once it also hits the header copy, which has another salt.
- The model first asserted that nothing frees a hidden version that is acknowledged. A copy that was fetched before the acknowledgement may,
  after its replica has left. The assertion now covers client writes.
- A version is in either the preserved or the dropped layer. A former replica preserves its own before it learns of the fence, so it can be in both.

## Speed

A seed takes 0.096 CPU seconds on a loaded machine, and 0.113 with `--destroy-data`. No function has over 8% of the samples. Rescans of
blank drives had 7%, and are now cached. Preloading mimalloc saved 7.5% and glibc's tunables 4%; neither seemed worth a dependency.
