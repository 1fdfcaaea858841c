# A planned restart fenced 400 shared exports

**Symptom.** A tester, which is a model, found this on real processes.
On a loaded machine, `daemon restart` stalled IO for 0.1 s with 30 shared exports, 4.4 s with 250, and 24 s with 400, which were all fenced.

**Cause**, from reading. Each resumed export saves the whole daemon state twice, on the event loop. This was not profiled.

**State.** Open, with no attempt and no test.
