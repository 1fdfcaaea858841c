# One short attempt failed a request after the outage

**Found by** a tester, which is a model, on real processes.

**Symptom.** In an outage, equal NBD reads were cancelled after 5 s, 5 s and 2 ms. When the volume was healthy again, the next one got `EIO` within 8 ms.

**Cause.** A regression from [the shorter first tick](client-timeout-below-one-tick.md). A request gets half of the last attempt's duration, which was no longer rounded up to 250 ms.

**Fix.** It gets half of the longer of the last two. Two short attempts in a row still count as the client's timeout, or such a client would never get its error.

**Test.** `NbdTest.OneShortAttemptDoesNotFailTheRequestAfterTheOutage`.

**Cost.** A client whose timeout has just become shorter can get its error one attempt later.
