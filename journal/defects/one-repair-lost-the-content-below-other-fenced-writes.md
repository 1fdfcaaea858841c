# One repair lost the content below other fenced writes

**Found by** a tester, which is a model, on real processes: up to 48 blocks in a round, without a discard. The case was a listed limit, but proved common.

**Symptom.** Several writes reached only one mirror, which left. One of them was resent to the replacement, and the fence repaired it on the other mirror. After the loss of that
mirror, the salvage marked the blocks of all earlier writes as lost.

**Cause.** The mirror reported only the highest version that a repair had brought it, so [the proof](salvage-lost-the-content-below-a-fenced-write.md) excluded all below it.

**Fix.** It lists the highest 256 such versions of each volume, and the bound stands for the rest. `model/fenced_writes.m` checks both.

**Cost.** One optional field, with at most 1,024 entries in the record of a degraded group.

**Test.** `FencedWriteTest.RepairsOfLaterWritesToOtherBlocksLoseNothing`. With one repair it was an expected failure. `KnownIssueOfFencedWrites` has the case of 257,
and `LostBlocksTest.SalvageGetsEachUnlistedVersionOrABoundAboveIt` the manager's part.

**Simulator.** Of 6,567 seeds with `--destroy-data`, 225200006560 fails, as it does without this change. A forced recovery uses the two members of an epoch, although one has installed the
next and lost its activation in a power loss. The other member of that epoch returns, and the second recovery demands `--set-aside`, which the simulated operator does not pass.
