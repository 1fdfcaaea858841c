# A flood's first requests took a volume's share after they had timed out

**Found by** `OverloadTest`, whose fairness bound had always failed on about one seed in five. An unrelated change moved its fixed seed to
such a schedule.

**Cause.** An attachment's window got its first limit at the first completion. On a drive of 2 MiB/s that takes 2 s, in which a node sends
over 10 s of its share. The drive served that backlog after it had timed out.

**Fix.** The window stops growing at the first busy notice, from four requests on. The test is unchanged.

**Wrong guesses.** The fair queue's virtual time seemed too fast. Three changes there, and a minimum window of two, all made it worse:

| Variant | Seeds of 24 that miss a bound |
|---|---|
| Before | 4 |
| A credit of one request for a returning volume | 24 |
| Virtual time divided by all known volumes | 9 |
| Divided by the waiting and running ones | 11 |
| A minimum window of 2 | 10 |
| The fix | 1 |

**Cost.** One comparison per IO. The remaining seed gives one volume 84.5% of its share, against 85%.
