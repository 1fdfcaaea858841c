# A probation copied all groups of a target to one of its drives

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two nodes could not reach one of three targets for 4 s. All three-copy groups were then assigned to one of its two drives, and
half were copied in full. On drives over half full they stayed degraded, and overwrites failed with "no space".

**Cause.** Drives on probation are not placeable. The fallback to such drives took the first in UUID order, without regard to the group's
former replica or to space. The last resort for a second copy ignored space too.

**Fix.** Both fallbacks share one function, which takes the drives with a replica of the group first, and then the emptiest. The drives of a target
pass their first probe at different times, so a blank drive on probation is also skipped while its target has a reachable original.

**Cost.** The third copy waits for the original's probe, at most until another drive's probation ends.

**Test.** `test_replicas_rejoin_on_their_drives_after_a_probation`.
