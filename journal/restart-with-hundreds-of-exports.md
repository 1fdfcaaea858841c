# A planned restart fenced 400 shared exports

**Found by** a tester, which is a model, on real processes.

**Symptom.** On a loaded machine, `daemon restart` stalled IO for 0.1 s with 30 shared exports, 4.4 s with 250, and 24 s with 400, which were all fenced.

**Cause.** Each resumed export saved the whole daemon state twice, on the event loop. After a planned restart, that state also has the write records of every export that has not resumed yet.

**Fix.** An export yields once before its save, and all that waited share the next one. It still serves only after its new attachment id is saved.
The second save remains for an export that has failed, where it is shared too, and for a new device index.

| 400 shared NBD exports, on a loaded machine | Before | After |
|---|---|---|
| State on tmpfs, three restarts | 12.5 to 14.2 s | 0.6 s |
| State on disk | 26 s, all fenced (one restart) | 0.7 to 0.9 s |

**Wrong guess.** The first version skipped the second save if the device index was unchanged. A recreated device can get its old index, after another export's save has omitted it.

**Test.** `ExportResumptionTest` counts the saves, 80 for 40 exports without the fix, and compares the saved record of each serving export.

**Cost.** One iteration of the event loop for each resume. A stop still saves once for each export, which took up to 5 s for 400 on disk.
