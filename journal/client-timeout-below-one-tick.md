# A client with a timeout below 250 ms resent for ever

**Found by** a tester, which is a model.

**Symptom.** An NBD client that closed and resent every 200 ms got no error from an unavailable volume in 35 s.

**Cause.** The [last attempt](short-client-timeout.md) gets half of the client's timeout, but the export always waited for a whole tick of 250 ms.

**Fix.** The first tick ends no later than the request's timeout. That client now gets its error after 10.2 s.

**Test.** `NbdTest.ClientWithATimeoutBelowOneTickGetsItsError`.

**Cost.** None.
