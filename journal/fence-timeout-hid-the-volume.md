# A fence that timed out did not name its volume

**Found by** a tester (a model), on real processes.

**Symptom.** `node fence` of a node with an unavailable volume failed after 120 s, with no cause.

**Cause.** The manager waited for 5 minutes, longer than the command line.

**Fix.** It answers after 90 s, with the volume and the group. The fence continues.

**Test.** `NodeFenceNamesAnUnavailableVolumeBeforeTheCommandLineTimesOut`.

**Cost.** A longer fence needs the command again.
