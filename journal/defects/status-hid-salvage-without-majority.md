# The health was `degraded` while a salvage waited for a majority

**Found by** a tester, which is a model, on real processes.

**Symptom.** One of two targets died during a move within the other. Reads timed out, the status counted no unavailable group, and `volume salvage` succeeded without acting.

**Cause.** A group counted as available as soon as an automatic salvage had sources, although the manager cannot propose it without a majority.

**Fix.** After 2 s such a group has the wait `no_target_majority`, and `volume salvage` fails and names `cluster confirm-metadata`.

**Cost.** None.

**Test.** `LocalMoveTest.GroupIsUnavailableWhileItsSalvageLacksAMajority`.
