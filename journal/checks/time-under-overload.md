# Where the time goes under overload and skew

One shard per target, 1,200 nodes, a 32-core AMD EPYC VM. The rows of B30 are single runs of [the scheduler](../decisions/shard-scheduler.md) before its last changes. The others are medians of three.

| Case | Measured | Limit, and how it is counted | The shard's time | Why the last were last |
|---|---|---|---|---|
| B30, 184,000 writes/s offered, tmpfs | 54k to 74k writes/s | 135k: the same shard on drives of 10 GiB, at 7.5 µs per write | 93 to 100% computing. One profile: 48% own code, 30% kernel, 12% C and C++ libraries, 6% AES-GCM. | The excess waits in its node, and times out there. |
| The same, modelled NVMe | 68k to 75k | 147k, likewise | 100% computing; a write spends 1 to 1.7 ms in the store; no wait for log space | The same |
| Drain of a 3 s stall, modelled NVMe, the least disturbed run | 2.0 s; half of the backlog after 1.3 s, 90% after 1.8 s | 0.9 s: 60,000 writes at 87k, less the 20k that arrive | 0.5 s below the arrival rate, then 36k to 89k writes/s. Not split further. | Their connections had the longest backlog, presumably. |
| B29, hot node, tmpfs | p50 203 µs, p99 676 | p50 70, p99 244: alone | Not measured | Not traced |
| B29, hot volume | p50 360, p99 1,458 | The same | Not measured | Not traced |
| B17, other nodes' writes | p50 86, p99 184 | p50 56, p99 113 alone, plus one step of about 45 µs | Not measured | Not traced |
| B17, their reads | p50 90, p99 176 | The same | Not measured | Not traced |
