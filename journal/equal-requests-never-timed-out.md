# Equal requests of a client with a short timeout never got their error

**Found by** the simulator, seed 10400190020. Commit b494ea7 fails it too.

**Symptom.** A Linux NBD client with a timeout of 1 s resent several equal discards for over 200 s, while their group could not write.
G5 promises an error once the attempts add up to 10 s.

**Cause.** The export [adds up the cancelled attempts](short-client-timeout.md) by range and checksum, and kept one sum for each.
Equal requests that a close cancelled together replaced each other's sums, so all but one started from zero again.

**Fix.** Each cancelled request leaves its own sum, and each resend takes the largest. The limit of 65,536 sums and their expiry are unchanged.

**Regression.** The first version took the oldest sum. A tester, which is a model, abandoned eight equal reads, and one resent read then cycled through their sums
for 75 s (`NbdTest.AbandonedEqualRequestsDoNotDelayTheErrorOfAResentOne`).

**Test.** `NbdTest.EqualRequestsOfAClientWithAShortTimeoutGetTheirErrors`. The seed passes.

**Cost.** If a client gives up on several equal requests after 10 s, as many equal ones get the shortened timeout, instead of one.
The sums expire 20 s after the export's last cancellation.
