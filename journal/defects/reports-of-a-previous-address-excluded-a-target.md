# Reports about its previous address excluded a reachable target (open)

**Found by** the simulator, in seeds 310000005601 and 310006007328 with `--destroy-data` at 75362f8a. It was not reproduced on real processes.

**Symptom.** A target restarted at a new address while its group waited for a salvage. Within 60 ms of the last epoch that replaced the old address, the manager excluded the target as unreachable,
and the group rebuilt its replica elsewhere. That replica still had versions of lost blocks, so `volume salvage --accept-unproven-blocks` was refused with "cannot read its replica on target-1 yet".

**Cause.** A node's report names no address. The manager [does not act on reports](../decisions/cloned-targets.md) while a group has an outdated address of the target, but it keeps each for 1.5 s.
They count as soon as the last such group has a new epoch. A salvage is not needed: the return of a mirror does the same.

**Effect.** No data is lost, and the wait ends with the exclusion, which lasted 8 s. A temporary build of the simulator repeated the command every second.
It succeeded 3.3 and 7.3 s after the refusal, and the accepted blocks passed the R12 check.

**Not fixed,** for lack of time. The manager should drop the reports that arrive while the target has an outdated address, and those of a short time after it, in which the nodes learn the new epoch.

**Test.** `KnownIssueOfOutdatedReports.ReportsAboutThePreviousAddressExcludeNoTargetAfterTheWait` is expected to fail. If the reports expire before the mirror returns, the target stays up.
