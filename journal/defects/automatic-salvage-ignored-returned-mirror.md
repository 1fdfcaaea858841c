# A stuck automatic salvage ignored the returned mirror

**Found by** a tester, which is a model, on real processes.

**Symptom.** The only complete replica restarted for 4 s after an eviction. The automatic salvage had begun on the evicted drive, which was slow or had lost its
data network. Reads timed out for the 98 s of observation, with the health `degraded`.

**Cause.** The returned replica took over only if a source had ceased to reach the manager. A salvage or merge never counted as a wait.

**Fix.** A returned complete replica always becomes the destination. It begins without the evicted one, and with a witness it also drops the sources that it cannot
reach. They return only for a block that it cannot prove. If it fails again, the salvage resumes from the earlier sources; without that, the takeover would have
turned a second crash into a wait. A group that has merged or salvaged for 2 s is `unavailable`, with the wait `recovering`.

**Cost.** A nearly finished salvage starts again, which is one comparison of the block maps. Alerts on `unavailable` now fire during a long merge.

**Test.** `ReturnedMirrorEndsASalvageThatIsStuck`, `ContinuesIfTheReturnedMirrorFailsAgain` and `ReturnedMirrorNeedsNoSourceThatItCannotReach`.
