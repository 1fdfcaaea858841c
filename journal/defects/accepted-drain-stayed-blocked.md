# An accepted drain stayed blocked

**Found by** a tester, which is a model, on real processes.

**Symptom.** A drain of two targets needed 98% of the remaining space. It was accepted, and then stayed `drain_blocked` in about one placement of three.

**Cause.** The check placed the replicas drive by drive. The moves ran on all drives at once, chose again, and left gaps that no remaining group fitted.

**Fix.** If the checked plan takes a drive above 90% of a limit, the moves follow it. Other drains still choose late, so that they use drives that are added meanwhile.

**Cost.** Such a drain spreads its concurrent copies less.

**What remains.** The plan is in the leader's memory, and a new leader chooses again. Storing it needs a field in every group's record, which I did not add.

**Tests.** `test_accepted_drain_of_two_targets_ends`, which was an expected failure. `test_accepted_drain_of_two_targets_ends_under_a_new_leader` is one.
