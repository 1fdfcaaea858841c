# A restarted target was evicted before the nodes had dialed it again

**Symptom.** A developer, which is a model, saw `test_all_drives_are_replaced_under_load_without_a_restart` fail in 2 of 13 runs: a drain was refused, because the
manager had evicted a healthy target 2 s after its restart, as "2 nodes cannot reach it".

**Cause.** A node waits up to 3 s between attempts to connect, unless a new group record names the target's next incarnation. No record changes while a new
leader waits for absent targets. The nodes' reports therefore described attempts from before the restart, and outlived the hold-off of 2 s.

**Wrong guess.** An earlier failure of that drain was attributed to the test, which now waits for the registrations first.

**Fix.** The manager ignores the nodes' reports about a target for 3.5 s after its restart.

**Cost.** A target that really is unreachable after a restart is excluded 1.5 s later.

**Test.** `FailoverTest.RestartedTargetIsNotEvictedBeforeTheNodesHaveDialedIt`.
