# A move off a nearly full drive needed an operator after one fault

**Found by** a tester, which is a model, on real processes.

**Symptom.** The mirror's drive failed during a move within a target, whose source was 95% full. The groups waited for `volume salvage`.

**Cause.** The automatic salvage required room on the source for all data of the successor, although it copies only the latest writes.

**Fix.** That test is gone. The salvage changes its destination only after that drive has reported a lack of space. Without this second part, the next plan
would have moved the destination at 95%, and copied the whole group while it is unavailable.

**Cost.** A salvage that does run out of space starts again on another drive.

**Test.** `SkippedHandoverTest.SalvageStartsOnANearlyFullDrive`.
