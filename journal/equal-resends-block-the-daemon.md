# Resends of equal cancelled reads blocked the daemon

**Symptom.** A tester, which is a model, found this on real processes.
64 NBD connections with 500 equal reads each closed during a stall and resent them. The event loop blocked for 35 s, and another export was fenced.
Once, a client with a timeout of 0.2 s also got no error in 35 s.

**Cause**, from reading. Since commit c3e7143, each request scans all equal histories in `cancelled_requests.cpp`. `limit_duration` always waits one tick of 250 ms.

**State.** Open, with no attempt and no test. Ordering the histories by key and total duration would end the scan.
