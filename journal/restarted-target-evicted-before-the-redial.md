# A restarted target was evicted before the nodes had dialed it again

**Symptom.** A developer, which is a model, saw `test_all_drives_are_replaced_under_load_without_a_restart` fail in 2 of 13 runs: a drain was refused, because the
manager had evicted a healthy target 2 s after its restart, as "2 nodes cannot reach it".

**Cause.** A node waits up to 3 s between attempts to connect, unless a new group record names the target's next incarnation. No record changes while a new
leader waits for absent targets. The nodes' reports therefore described attempts from before the restart, and outlived the hold-off of 2 s.

**Wrong guess.** An earlier failure of that drain was attributed to the test, which now waits for the registrations first.

**Fix.** An exclusion needs a report that is at least 3.5 s newer than the target's restart. The first version ignored the earlier reports, so the hold-off for
several suspects began late: a tester measured a stall of 8.6 s with two restarted targets that were cut from the nodes.

**Cost.** If one or two targets really are unreachable after a restart, IO stalls for up to 4.4 s, instead of 2.1 s and 3.5 s.

**Test.** `FailoverTest.RestartedTargetIsNotEvictedBeforeTheNodesHaveDialedIt`.
