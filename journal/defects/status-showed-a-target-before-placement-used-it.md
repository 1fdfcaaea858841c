# The status showed a target before placement used it

**Found by** the simulator, in seed 300002011420 at 6ea2e36a.

**Symptom.** The status showed two targets as up, and `volume create` failed because "only 1 are up".

**Cause.** The status compares the end of an exclusion with the clock. Placement uses the drive's availability, which is updated once a second.

**Fix.** The status shows an exclusion until the availability has followed its end. The state `hung` of a drive that has left an epoch change unconfirmed had the same mistake.

**Wrong guess.** I first let the simulator retry after 200 ms. A reviewer, which is a model, rejected that as an exemption, and it assumed an update every 100 ms. A faster update would only shorten the gap.

**Cost.** The status shows these states for up to a second longer.

**Test.** `EndedExclusionTest.VolumeUsesATargetThatTheStatusShowsAsUp`, which failed without the fix.
