# Thousands of equal resent writes timed out on a healthy cluster

**Found by** a tester, which is a model: 1,447 of 2,000 equal resent NBD writes failed once.

**Symptom.** In a reproduction on real processes, 2,000 resends of one block took 6.7 to 7.5 s of their 10 s, and 2,000 of distinct blocks 0.3 s. None failed in those runs.

**Cause.** Each resend searched the list of its originals once for each original, which took 73% of the daemon's time. The first guess, a query of the manager for each resend, was wrong.

**Fix.** A binary search. The 2,000 resends take 1.2 to 1.8 s.

**Not fixed.** Resends that overlap each other run one at a time, because each must see the result of the previous one (F5). A long enough queue still times out.

**Test.** `ResendTest.CostOfAResendIsNotQuadraticInItsEqualOriginals`. `KnownIssueOfOverlappingResends` is expected to fail.

**Cost.** None.
