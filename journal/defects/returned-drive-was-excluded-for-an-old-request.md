# A drive that returned from a hang was excluded at once

**Found by** the simulator, in seed 224000300725 of a development build near 6ea2e36a.

**Symptom.** A drive hung for 12 s. When it reported that it worked again, the manager logged that it "does not confirm epoch changes", and kept it as `hung` for over 15 s. Another target
crashed meanwhile, and writes timed out although that drive could have been its replacement.

**Cause.** A merge's activation had been sent just before the hang. Its 5 s are not checked while the drive is unreachable, but they kept running, and the report arrived before the confirmation.

**Fix.** That time starts again when a drive becomes reachable.

**What failed.** With a pending install, 17 variants of a test passed without the fix. It takes an activation that waits behind another commit.

**Cost.** A returned drive that cannot store records is excluded 5 s later.

**Test.** `HungDriveTest.ReturnedDriveGetsTimeToConfirmAnEarlierActivation`. The seed was not replayed with the fix.
