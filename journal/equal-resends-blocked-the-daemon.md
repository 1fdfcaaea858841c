# Resends of many equal requests blocked the daemon

**Found by** a tester, which is a model.

**Symptom.** 64 NBD connections with 500 equal reads each closed during a stall, and resent them. The event loop blocked for 35 s, and another volume's shared export was fenced.

**Cause.** A regression from [the choice of the largest sum](equal-requests-never-timed-out.md). Each resend scanned the sums of all its equals.

**Fix.** The sums of equal requests are ordered by duration, so one lookup finds the largest. The other export's worst latency in that run is now 0.6 s.

**Test.** `NbdTest.ResendsOfEqualRequestsCostAboutAsMuchAsThoseOfDistinctOnes`.

**Cost.** None.
