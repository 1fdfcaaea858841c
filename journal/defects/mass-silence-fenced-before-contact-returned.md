# A cut of most nodes fenced them before contact returned

**Found by** a tester, which is a model, on real processes.

**Symptom.** A cut of 20 s fenced all shared attachments after 12 s, although the manual defers automatic fences until 10 s after contact
returns.

**Cause.** The manager suspected itself only at the moment when most nodes fell silent.

**Fix.** It extends the suspicion until half of the nodes that it had then are heard again, for at most 50 s, as it does for targets. The
extension delays no lock revocation.

**Rejected.** Counting the silent sessions again in each tick fails, because they end after 15 s.

**Cost.** If most nodes, and at least three, really fail without closing their connections, automatic fences and new copies wait for 60 s in
place of 10 s. `--preempt` and `volume fence` do not wait.

**Test.** `SilentHolderTest.SilenceOfMostNodesDefersTheirFencesForALimitedTime`.
