# The dashboard's two-minute peak covered only the time since the page opened

**Found by** a tester, which is a model, in a browser.

**Symptom.** A page that opened just after a stall of 436 ms showed a "2-minute peak" of 9 ms.

**Cause.** The page takes the samples itself. The manager keeps no history.

**Fix.** The label says that the page has seen the peak, and in how much time. A history in the manager would be a new feature; "Slow IO" and the metrics show earlier stalls.

**Cost.** None.

**Test.** `test_peak_names_the_time_that_it_covers`.
