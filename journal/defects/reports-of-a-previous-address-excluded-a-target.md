# Reports about its previous address excluded a reachable target

**Found by** the simulator, in seeds 310000005601 and 310006007328 with `--destroy-data` at 75362f8a. It was not reproduced on real processes.

**Symptom.** A target restarted at a new address while its group waited for a salvage. Within 60 ms of the last epoch that replaced the old address, the manager excluded the target as unreachable,
and the group rebuilt its replica elsewhere. That replica still had versions of lost blocks, so `volume salvage --accept-unproven-blocks` was refused with "cannot read its replica on target-1 yet".

**Cause.** A node's report names no address. The manager [does not act on reports](../decisions/cloned-targets.md) while a group has an outdated address of the target, but it keeps each for 1.5 s.
They count as soon as the last such group has a new epoch. A salvage is not needed: the return of a mirror does the same.

**Effect.** No data is lost, and the wait ends with the exclusion, which lasted 8 s. A temporary build of the simulator repeated the command every second.
It succeeded 3.3 and 7.3 s after the refusal, and the accepted blocks passed the R12 check.

**Fix.** The manager excludes no target for 3.5 s after it has last had both a report and an outdated address. That gives the nodes 2 s to learn the epoch, and their last reports 1.5 s to expire.

**Rejected.** Dropping the reports would not cover those that are in transit at the epoch change. The reports during a handshake backlog need no such delay, because the target reports a backlog for 8 s.

**Cost.** A target that is also unreachable at its new address is excluded up to 3.5 s later. Each tick visits the groups of the targets that have a current report.

**Test.** `WitnessTest.ReportsAboutThePreviousAddressExcludeNoTargetAfterTheWait`, which failed without the fix.
