# A target that was cut from its peers became the only copy

**Found by** a tester (a model), on real processes.

**Symptom.** One target lost its links to the other targets, but still reached the manager and the nodes. Groups that listed it first
lost their healthy mirror. When it died, a salvage marked whole groups as lost.

**Cause.** An agent's report names a pair, not a faulty end. The planner always removed the later replica of the pair. Each replacement
was then exchanged as soon as it was blocked too, so no drive had all writes since the mirror left. The probes that should have excluded
the isolated target could choose it as a prober.

**Fix.**
- One of the last two complete copies leaves only if current probes pass, in both directions, between the other and the replacement.
- The removed mirror gets a handover (R9).
- A replacement that has all writes since a former replica left stays when it is cut from the source. Another one copies.
- The target with most failed peers is the first suspect, so it is probed and is no prober.

**Rejected.** Never removing a mirror before its replacement is complete needs no evidence at all, with fences completing unrepaired
meanwhile, as on a full drive. But a fenced write is then on one copy only when the fence is reported. The simulator's G3 check forbids
that, and read-only attachments could not read such blocks for the whole copy. Evidence from any third target is too weak: in a cut
between racks, both ends have neighbours, and the replacement is preferably on the other side.

**Missed at first.** A second tester (a model) found two variants. The first replacement stayed only while the former mirror ran, so after
that mirror's crash seven were exchanged in a minute, more than a salvage can read. And with both mirrors isolated, the eviction removed
one without any probe. An eviction or exclusion now waits for the same evidence, unless nodes report the target too.

**Tests.** `test_loss_of_target_that_is_cut_from_its_peers_loses_nothing`, and `PartialCutTest`. The simulator's oracle accepts any loss
that the damage explains, so it does not find a needless single copy.

**Cost.** About 1 MB/s for each of up to 16 probes of an end, while a group still has both ends. Targets of release 1.0.0 do not probe,
so their fences wait during such a cut.
